# A failed `--initialize` could not be repeated

**Found by** a model tester of the operator's tools. After ENOSPC, the repetition said `voting_record_exists`, but there was no record.

**Cause.** It tested that the file existed, and `cluster up` ignored every failure of a second attempt.

**Fix.** Only an intact record, or a marker of a completed write, counts. That is safe because a [new record is harmless](../consensus/new-voting-record-fork.md).
`cluster up` ignores only that refusal.

**Test.** `test_interrupted_initialization_is_repeated`. **Cost.** None.
