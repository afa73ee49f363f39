# An unreadable timestamp file ended the producer

**Found by** a model, as a lead, and reproduced on real processes. With an unreadable first page in `timestamps` or `pruned-timestamps`,
the producer exited at or soon after its start, and `backup` failed with `operation_failed`.

**Cause.** Nothing caught the `IoError`. The backup read the file's header to decide whether to copy it.

**Fix.** An unreadable file counts as missing, so it is rebuilt or [fetched](replaced-producer-dated-unlike-an-archive.md). The backup
knows both names, and lists such a file in `unreadable_files`.

**Tests.** Two cases of `test_pruned_times.py`, which failed without the fix, and `TimestampIndexTest.UnreadableFileIsRebuiltFromTheHeaders`.
