# Warnings of the storage were not JSON records

**Found by.** A model tester of the index and date fixes.

**Symptom.** The warning about an unreadable page was a line of plain text in the node's log.

**Cause.** It used the default logger of spdlog, as do the warnings about a discarded index.

**Fix.** A daemon's default logger now has the sink, name and level of the node's. The warning about a page went with [its
cause](failed-read-destroyed-blocks.md).

**Test.** `test_deleted_snapshots_and_index_are_rebuilt`.

**Cost.** None.
