# A holder overwrote a new block with zeros, and attested it

**Found by.** A model tester of the index and date fixes. No release had this bug.

**Symptom.** One failed write and one failed read on every holder gave a receipt for a block that no disk had.

**Cause.** After a failed write of a commit's padding, the page was read, taken for zeros if that failed too, and written back over
the commit's record. The sync then succeeded.

**Fix.** The tolerance of unreadable pages is removed, so every failed write stops the node before its attestation.

**Test.** `UnreadablePageTest.EveryFailedWriteOfABlockThrows`.

**Cost.** A bad sector [ends the node](unreadable-sector-crash-loop.md), as in 0.2.0.
