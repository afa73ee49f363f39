# After an interrupted restore, later backups could not be restored

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** A node was started beside the `restore.tmp` of an interrupted restore. Its backups verified, but each restore failed halfway.

**Cause.** `backup` copied that directory, and `restore` renamed it onto its own staging directory.

**Fix.** `backup` excludes it, and the manifest's reader drops such entries, so affected backups of 0.1.0 and 0.2.0 restore too. A restore that
stopped between its renames can be repeated if the moved files are unchanged copies. An I/O error removes the staging directory.

**Tests.** Three in `tests/cluster/test_backup_content.py`, one with backups that 0.1.0 and 0.2.0 wrote.

**Cost.** None.
