# Each start of a wallet spent 1,024 queries on its own fence

**Found by.** A model tester of the clients.

**Symptom.** Under a quota of 10 queries a second, the sixth successive process timed out.

**Cause.** The import queried a full page of the fence's nonces, although one receipt covers them all, and a quota counts rows.

**Fix.** If the nonces to import reach the end of a window, its last nonce is queried first and alone. A fence that a large nonce tree has
split into parts needed [another fix](sdk-split-fence-exhausts-quota.md).

**Test.** `sdk/test/cluster/other-senders.test.ts`: "in six successive processes".

**Cost.** One more query for a window that payments have filled.
