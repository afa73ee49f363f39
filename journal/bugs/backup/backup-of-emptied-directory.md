# A backup succeeded although its source was emptied meanwhile

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** The data directory was replaced by an empty one during a backup. The result was one snapshot, and it verified.

**Cause.** A missing directory counted as empty, and a vanished file as pruned.

**Fix.** After each pass, the data directory, `blocks` and `headers` must be the same directories as at the start. The copy must also reach the
final height that the source had then, which covers deletion in place. Otherwise no manifest is written.

**Tests.** The two `test_backup_fails_*` in `tests/cluster/test_backup_content.py`.

**Cost.** One more read of the newest header segment.
