# Clients took the suspension of payments for a compliance authority

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** After a restore, the manual says to repeat the lost freezes. `wallet freeze` without `--authority` failed with "2 wallets have the role", although `registry show` listed one.
The SDK's `getRegistry()` listed the authority 4294967295.

**Cause.** The registry [stores the suspension as a role](../../decisions/ledger/suspended-payments.md) of an id that no account has. Only `registry show` removed it.

**Fix.** The choice of the sender and the SDK's `roles` omit it. The proof still has it, and the HTTP schema says what it means.

**Tests.** `test_freeze_finds_the_only_authority_while_payments_are_suspended` and `suspended payments add no role to the registry` failed without the fix.

**Cost.** None. The clients of 0.3.0 still list that role, and their `wallet freeze` needs `--authority` during a suspension.
