# A holder attested into a replaced block file

**Found by** a model tester of the storage.

**How it showed.** Each holder's newest block file was replaced by an equal copy with `rename`, as `rsync` does. Five transfers got
receipts, and no holder had their blocks after a restart. A deleted header file was never repaired, and a deleted old block file halted the node.

**Cause.** After a sync, the store checked only that the path existed. The cache of open segments never compared a file with its path.

**Fix.** `File::is_at_path` compares the device and inode.

| File that its path no longer names | Action |
|---|---|
| Blocks, with a height that is not finalized | The append fails before any attestation, and the node halts as `data_deleted` |
| Older blocks | The store opens the path again, and the missing blocks are fetched |
| Headers or certificates | The repair writes the open file back, which keeps the offsets that appends and readers hold |

**Tests.** `BlockStoreTest.AppendToAReplacedFileWithUnfinalizedHeightsFails`, `DeletedFinalizedSegmentIsWrittenAgain` and
`ListingOfAFinalizedSegmentFollowsItsPath`; `HeaderStoreTest.RepairRestoresFilesThatWereDeletedWhileOpen`. All three cases of the tester's script pass.

**Cost.** One more `fstat` for each commit.
