# An unreadable sector ended the node after every start

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** Reads of one sector of an old block fail with `EIO`. The scrub of each start reaches it, and the producer exits.

**Cause.** Every failed read of a block, header or snapshot is fatal, even of data that peers can restore.

**Failed attempts.** Reading such a page as zeros let the repair of corruption handle it, but
[destroyed intact blocks](failed-read-destroyed-blocks.md) and [hid a failed write](failed-write-zeroed-attested-block.md), so it was
undone. Catching the error in the record log would truncate attested blocks as a torn tail. A safe repair must fetch the data first,
and write it to a new file. The [index](index-ingestion-read-error.md) is rebuilt.

**Fix, for blocks.** The error is caught only where a listed block is read, never in recovery. The block then counts as missing, and its
repair appends a copy, so no stored byte changes and a transient error loses nothing. Pruning and sharding delete a damaged block without
asking the other holders; an unreadable one may be intact, so it fails their check instead. If the file header is unreadable, a later record
whose checksum fits the expected chain, range and a known version stands in for it, and the header is not written again.

**Tests.** `BadSectorOfAnOldBlockIsNotFatal` now fails each page of each block file, repairs the block, and compares the old bytes.
`test_block_in_an_unreadable_sector_is_fetched_again` does so on a real producer. `FailedReadChangesNoBlockFile` accepts the error as a result
where it expected an exception.

**Cost.** Sharding stops at a segment with an unreadable block that the holder need not keep. If the only copy of a block fails one read,
it can count as lost until a restart.

**Fix, for snapshots.** A failed read rejects the snapshot without removing it, so the holder replays or downloads its state. A snapshot that was
just downloaded and is unreadable still ends the node. `UnreadableSectorTest.test_snapshot` failed without the fix.

**Fix, for offset files.** The segment scans its block file instead, after evicting it from the page cache, and changes no file. Only the next append replaces the
offset file. An old segment gets no append, so each opening of it costs a scan.

**Fix, for older headers and certificates.** A repair in place fails in a bad page, and a new file would lose the neighbours that a transient error has hidden. So an
unreadable record counts as damaged, and the verified copy from a peer goes to `headers/replacements`, which readers consult first. As with blocks, one
transient error on the only copy can make it count as lost until a restart. Beyond 1,024 replacements the node stops.

**Fix, for the newest segment.** A start read it whole, because any of its records may be the only evidence of a final height, and then appended there. The invariant is
now that an unreadable page is neither truncated nor written, and lowers no stored final height. The start passes over such a page. A header that belongs into it goes to
`replacements`, and certificates continue in the next page. A sync covers both files, so either shows the last synced height; only if both ends are unreadable does the start fail.
An unreadable file header takes its identity from the segment's other file. Rewriting the file without the page would have been shorter, but destroys what a transient error hides.

`BadSectorOfTheNewestHeaderSegmentIsNotFatal` fails each page of both files at four lengths, appends past it with a power loss after each proof, repairs, and then makes the page
readable again. `FailedReadChangesNoHeaderFile` now accepts a lower last header beside a bad sector, and requires the exact stored final height instead.

**Hand-overs.** Their spare copy waited for the scrub, up to 10 s. It now follows after 0.5 s. That still left a window, which [is closed now](../membership/newest-handover-without-spare.md).
