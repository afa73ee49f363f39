# The restore procedure revived cancelled keys, and locked replicas out

**Found by** a model tester who followed the procedure word for word.

| How it showed | Cause | The procedure now |
|---|---|---|
| A cancelled key paid, and a voided reservation was captured | The list of changes to repeat omitted both | Lists cancellations, aborts and voids |
| The replica answered 503 afterwards | It kept its token of the temporary registry | Puts the earlier token back, and restarts the replica |
| A cluster directory's only current registry is overwritten, and the holders' copies are removed (by reading; the tester made a copy) | No step saved it | Copies it first |
| The audit failed with `unauthenticated` | It used a token of the locked-out registry | Passes the operator's token |
| A payment from before a freeze failed with `sender_frozen`, and a capture with `unknown_reservation` | Changes were repeated before the payments that had preceded them | Orders them |

**Test.** `test_restore_locks_no_funds_and_revives_no_authority` now has a replica, a cancellation and a void. Only the manual changed, so no test fails without the fix. The last two rows have no test.

**Still open.** The ledger does not enforce the procedure.
