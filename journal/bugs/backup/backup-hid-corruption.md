# A backup omitted corrupt files from its report

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** `corrupt_files` was empty for a hard-linked corrupt file, a corrupt last record, and a corrupt file header.

**Cause.** Only newly copied files were checked, and only for gaps between intact records that did not end at a page boundary.

**Fix.** Every file is checked. In a record file, every byte outside the intact records must be zero, with two exceptions: a last record that
runs past the end of a file which changed in the two seconds before its copy, and a torn record that crash recovery cut at a page boundary.
Snapshots are read whole, and RocksDB verifies the index's tables. Beside a corrupt snapshot, the previous one is copied.
A table that a running compaction is writing is skipped, but one that a killed node left unfinished is reported.
RocksDB's manifest and log are not checked; a node rebuilds an index that it cannot open.

**Tests.** `test_corruption_is_reported_in_every_kind_of_file` and `test_linked_corrupt_file_is_reported_again` in `tests/cluster/test_backup_content.py`.

**Cost.** The copy of the snapshot is read once more.
