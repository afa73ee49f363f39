# A healthy holder's backup was incomplete if an epoch ended during it

**Found by** a model tester of the core, in 9 of 21 backups with slow syncs and continuous membership changes.

**Cause.** The hand-overs are copied after the headers, so they could certify a height whose headers the copy lacked.

**Fix.** Such a pass is repeated if the node has those headers by then. If it does not, the backup is still reported as incomplete.

**Test.** `test_handover_after_the_copy_of_the_headers_leaves_the_backup_complete`.
