# An unreadable sector in a voting record ended the node at every start

**Found by** a model tester of the core, with `EIO` for one sector of a validator's or holder's `voting-record`, or of a start id file.

**Cause.** Both loaders handled corruption, but let a failed read end the start.

**Fix.** Each slot of the record has two copies in separate pages, so the readable one stands in for the other, and the next update writes both. If both are unreadable, the start still fails.
The change for start id files [was undone](../storage/transient-start-id-read.md).

**Test.** `StartIdTest.UnreadablePageOfTheRecordLosesNoUpdate`.
