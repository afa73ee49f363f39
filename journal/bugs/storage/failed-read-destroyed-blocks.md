# Transient read errors during a start destroyed final blocks

**Found by.** A model tester of the index and date fixes. No release had this bug.

**Symptom.** After one start with read errors, 9 of 81 blocks stayed unavailable, or all 81 in a segment of 0.1.0.

**Cause.** An unreadable page read as zeros. Recovery took that for corruption, and wrote a new file header with another checksum
seed, or an offset file without the unreadable records. A snapshot that looked corrupt in this way could be deleted.

**Fix.** The tolerance of unreadable pages is removed, so a failed read throws before anything acts on its bytes.

**Test.** `FailedReadChangesNoBlockFile`, `FailedReadChangesNoHeaderFile` and `UnreadableSnapshotIsNotReportedAsCorrupt`.

**Cost.** A bad sector [ended the node](unreadable-sector-crash-loop.md), as in 0.2.0.
