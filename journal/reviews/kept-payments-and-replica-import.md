# Review of the rule for kept payments, and of the tests that changed with it

**By** a model tester who wrote none of it. It covers `948fa253`, `8ee22a8f` and `aeb41141`. The verdicts come from reading, unless they name a run.

## The argument

[Payments inside kept blocks](../decisions/consensus/lost-addresses.md#payments-inside-kept-blocks) claims that no rule both keeps every stored final block and excludes a payment to the wrong owner.

**It holds for a rule that runs at the recovery, on today's transactions.** Neither the expiry height nor the timestamps separate its two histories, since honest parties can choose
the same in both. Nor does the number of holders that report P: the manual lets one backup restore them all.

**It does not show that the ledger must have one of the faults.** Its premise, that a transaction names its recipient only by id, is a choice. If an address and a payment also
carried a hash of the wallet's opening, P would fail in history B and apply in A, whenever it executes. That would also replace retired wallets and placeholders for such payments.
It costs bytes in every transfer and a longer address, and helps neither format 1 nor an existing backup, so the present rule is needed anyway. Format 2 is unreleased, so the table should have had this option.

Two costs are understated:

- The rule drops P and every later block, with payments that have nothing to do with the wallet. A registrar that funds new wallets at once meets it whenever both fall into the uncertified blocks.
- Repeating a lost payment is safe, but need not succeed. The restored chain expires a reservation whose capture was lost, once its time has passed.

The exemption of the blocks up to the lock is sound within one generation: the honest validator in both quorums voted for them before it left their view.

## Changed tests

| Test | Verdict |
|---|---|
| `AcceptsKeptCertificatesOnlyBelowTheHead` | Stricter: both earlier assertions remain, after a new refusal |
| `SpreadsSendersAndVerifiesEachCertificateOnce` | As strict: still an exact count, with one more certificate to verify |
| `test_abandoned_opening_in_a_backup_takes_no_lost_address` | As strict, with the new test of the default. It now asserts that both addresses are equal. Its receipt makes the fork certain, so only the new test reaches a retirement without one, and that does not pay the address. |
| `RecoveryOperator` | **Weaker.** It accepts `recipient_uncertain` in every scenario, where any unexpected warning failed. A needless warning now shows only if the dropped block was final, or in `UncertainRecipientTest`. |
| The checker's restores | **Weaker** in the same way. It requires only the blocks that were final before the backups, so no history fails if the draft needlessly drops later ones. **They also failed**: the checker could not decode the longer start, which a run showed; fixed in `e35a0617`. |
| `test_surviving_replica.py` | Stricter: the payment must stay final, at the replica too, and the audit must pass |
| `test_running_replica_serves_no_lost_block_and_keeps_its_copy` | The assertions are equal, and the replica still runs through the restore. It is paused during the recovery, so none of its answers from a pending generation is seen; the test made no such request before either. |
| Mutations `void-certificate-counts`, `replica-conflict-quorum` | Each still removes its rule. Neither was run. |

Not listed as changed: the checker's history with replicas keeps them running through its restore, so the holders now import their blocks. It is **weaker**: in a run it lost no block, no cursor failed, and `addresses` was not exercised. Only the simulator and the cluster tests still lose a block that a replica has served.
