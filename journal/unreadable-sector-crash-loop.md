# Open: an unreadable sector ends the producer after every start

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** Reads of one sector of an old block fail with `EIO`. The scrub of each start reaches it, and the producer exits.

**Cause.** Every failed read of a block, header or snapshot is fatal, even of data that peers can restore.

**Failed attempts.** Reading such a page as zeros let the repair of corruption handle it, but
[destroyed intact blocks](failed-read-destroyed-blocks.md) and [hid a failed write](failed-write-zeroed-attested-block.md), so it was
undone. Catching the error in the record log would truncate attested blocks as a torn tail. A safe repair must fetch the data first,
and write it to a new file. Only the [index](index-ingestion-read-error.md) is rebuilt.

**Test.** `UnreadablePageTest.BadSectorOfAnOldBlockIsNotFatal` is expected to fail.
