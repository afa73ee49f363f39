# Every start compared the whole history, and one bad page of headers stopped a holder

Found by a model tester of the storage, in 0.3.0.

**Symptom.** No node ever wrote `checked-segments`, so each start opened every old segment. On a chain of over 2,048 blocks, an unreadable first page of the newest header file ended a holder or replica after every start.

**Cause.** `CheckedSegments` opened `headers/` with the segment size of the *blocks*, 1,024 instead of 8,192. That failed silently, or threw in a job if the file's header was unreadable.
The only test set both sizes to 32.

**Fix.** It takes the size from the header store, and a fingerprint covers every header segment that overlaps the blocks. The size of the newest header files is left out, because they grow and a start checks them anyway.
A failure to open the files now only costs the comparison.

**Tests.** `OldSegmentTest` also runs with larger header segments and with the shipped size; both failed without the fix. So did `test_first_headers_of_a_chain_with_old_segments`. Both of the tester's scripts pass.
In the first, readiness still waits for a slowed offset file of each old segment. The reading thread was that of the replay, not the inventory's: that chain is too short for a snapshot.

**Cost.** When a header segment is completed, its eight block segments are compared once more.
