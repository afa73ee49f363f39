# An unreadable sector in a start id file or `final-certificate` ended every start

**Found by** a model tester of the core, for [start id files](../consensus/unreadable-voting-files.md), and by a model developer, for [`final-certificate`](unreadable-identity-sector.md).

**Cause.** Each value had one copy. Treating the failed read as corruption was tried for both, and lost intact data after a transient error.

**Fix.** `MirroredFileSystem` writes every byte twice, to separate pages of the same file, and one sync covers both. A failed read is repeated in
the mirror, so the node acts only on what it has read. If both fail, the start fails as before.

**Cost.** The files have 8 and 32 KiB, and each finality certificate writes one more page.

**Tests.** `BadSectorOfAStartIdFileIsNotFatal`, `UnreadablePageChangesNothingAndIsNotFatal` and two cases of `test_unreadable_sectors.py`, which
failed without the fix. `TransientReadErrorFailsTheStartAndKeepsTheRecord` now fails both pages; `FileWithoutAMirrorLoadsOnlyIfItIsReadable` keeps its former case.
