# A restore revived frozen wallets and revoked keys before anybody could repeat the changes

**Found by** a model tester of suspected losses.

**How it showed.** After the manual's restore, a frozen wallet and a replaced key each moved their whole balance, a revoked hot key its limit, and a removed recovery wallet started a recovery. A permanently refused transfer of format 1 paid.

**Cause.** Those changes were in the lost blocks, and the nodes admitted every client as soon as the chain resumed.

**Fix.** The procedure starts the nodes with a token registry that admits only the operator, has the changes repeated, and then installs the real registry. `recovery review` and `apply` say so for every generation.

**Still open.** The ledger does not enforce the procedure, a lying producer can submit for anybody, and the operator must know the changes. A capture whose reservation expired during the restore cannot be repeated.
`LostBlockTest` has the expected failures, and [the decision](../../decisions/operations/state-of-lost-blocks.md) the reasons.

**Test.** `test_restore_locks_no_funds_and_revives_no_authority` follows the procedure. The tester's scripts resubmitted the old signed changes; their ports sign them again.

**Cost.** Clients wait until the changes are repeated.
