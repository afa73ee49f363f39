# A node did not start after an interrupted restore into volumes

**Found by** a model tester of the nodes. No release had this bug.

**Cause.** A restore stages files in `snapshots/restore.tmp` if `snapshots/` exists. A start unlinked every name that ends in `.tmp`
there, which fails for a directory.

**Fix.** It removes only `*.snapshot.tmp`. No other store removes files by that extension.

**Test.** `PruningKeepsTheStagingDirectoryOfARestore`.
