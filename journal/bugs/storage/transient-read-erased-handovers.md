# Two transient read errors erased an intact `handovers` file

**Found by** a model tester of the nodes. No release had this bug.

**How it showed.** Two reads failed on every node at one start, after the holders of the genesis had been replaced. Every node lost its
hand-overs, and the chain halted permanently.

**Cause.** A fix for [an unreadable sector](unreadable-handover-sector.md) zeroed each page that failed two reads, without a replacement.

**Fix.** That change is reverted. A read error must not overwrite, truncate or hide stored data unless a verified replacement exists.

**Elsewhere.** The same function zeroed pages of `blocks/final-certificate`, which lowered the stored final height. That is reverted too.
The [voting record](../consensus/unreadable-voting-files.md) counted as an empty disk, and was later truncated, if one copy was unreadable
and the other corrupt. That start now fails. An unreadable start id file is no such case: the validator keeps the record as a restored one, and
writes nothing until it has rejoined.

**Tests.** `TransientReadErrorsChangeNoByteAndHideNoEpoch`, `UnreadablePageChangesNothingAndIsNotFatal` and `UnreadableCopyBesideACorruptOneIsNoEmptyDisk`.

**Cost.** A sector of `handovers` or `final-certificate` that stays unreadable ends every start again. The latter has since got [a mirror](unreadable-small-files.md).
