# A nonce conflict retried the rows that had failed

**Found by.** A model tester of the clients, who saw it once. A cluster test reproduced it.

**Symptom.** Another transaction took one row's nonce, and a second row failed. The run paid both with a new batch, without `--retry-failed`. Also,
`--payout-nonce` refused a nonce with the apostrophe that the results file gives it.

**Cause.** A conflict starts a batch on its own, and a batch has all unpaid rows. Only cancelled rows prevented that.

**Fix.** The batch starts only if every unpaid row is a conflict. The nonce options accept the apostrophe.

**Test.** `test_conflict_does_not_retry_a_failed_row`.

**Cost.** Beside a failed row, a conflict needs `--retry-failed` too.
