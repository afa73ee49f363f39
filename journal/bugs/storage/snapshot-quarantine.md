# A corrupt snapshot was deleted before it had a replacement

**Found by** the author of the [id store](../../decisions/storage/id-store.md), by reading.

**Symptom.** Four holders each had another corrupt page, and an old block was lost everywhere. Each holder deleted its snapshot, and then its page files.
Every page had been intact on three holders, and afterwards the state existed nowhere.

**Cause.** Loading, serving and checking a snapshot each removed a corrupt one, on the assumption that a peer or a replay could replace it.
A download also overwrote an unreadable snapshot of its height before its state root was verified.

| Option | Verdict |
|---|---|
| Keep the name, and remember the damage in memory | Rejected. A start reads no page, so it would load and advertise the snapshot again. Pruning, backups and the recomputation of results would each have to skip it. |
| Keep only snapshots with a corrupt page | Rejected. The same argument holds for a corrupt chunk of accounts. |
| Rename it | Chosen. Only the removal of unused page files needs to know the new name. |
| Combine the intact pages of several holders | Not built. Their snapshots have different heights, so a bucket must be replayed to one height before its hash can verify it. |

**Fix.** The file becomes `*.quarantined`. It goes once a snapshot of at least its height has been loaded with all its pages, or written and read back.
Writing alone is not enough, because a new snapshot can share the corrupt page. The cost is disk space for two copies of the ids during a repair.

**Test.** `DamagedHoldersTest.SnapshotsAndPagesStayUntilTheyAreReplaced` failed without the fix. `StateIsRebuiltFromTheIntactPagesOfSeveralHolders` is an expected failure.
