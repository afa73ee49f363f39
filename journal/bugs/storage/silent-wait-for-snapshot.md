# A holder that waited for its snapshot did not say so

**Found by** a model tester of the [bound on ids behind a snapshot](slow-snapshots-unbounded-ids.md), who froze the volume of `snapshots/` under load.

**How it showed.** The holder stopped finalizing, as designed, and `diagnose` told the operator to check its log. The log did not mention a snapshot.
With two of four such volumes frozen, payments stopped until the thaw, and nothing named the cause.

**Cause.** The wait had no log record and no status field.

**Fix.** `SnapshotTaker` logs one warning for each snapshot that finalization waits for, with its height and directory. It costs nothing.

**Test.** `IdsBehindAStalledSnapshotAreBounded` requires the warning, and failed without it. A rerun with a frozen volume logged it too.
