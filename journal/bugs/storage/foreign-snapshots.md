# Snapshots of another chain displaced a producer's own

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** With two snapshots of a longer chain in `snapshots/`, the producer deleted each snapshot that it wrote.

**Cause.** A start cannot check a snapshot above its last header, and skipped it. Retention then kept the two highest names.

**Fix.** Retention ignores snapshots above the one just written. A snapshot that the start could not check is neither served nor relied
on for pruning unless it loads, and is deleted once the finalized height reaches it, [unless it matches its header](snapshot-deleted-after-read-error.md). A chain id in the file would have changed the
format.

**Test.** `SnapshotsOfAnotherChainNeitherDisplaceOwnOnesNorAreServed`. The tester's script passes.

**Cost.** Such files take disk space until the chain reaches their height.
