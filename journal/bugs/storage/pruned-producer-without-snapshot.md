# A pruning producer with a corrupt snapshot stayed out of service

**Found by.** A model tester of the core, on version 0.2.0.

**Symptom.** After one flipped bit and a restart, the producer stayed at height 0 until some peer wrote its next regular snapshot.

**Cause.** It can neither replay pruned heights nor verify a snapshot below them, and all its peers' snapshots were that old.

**Fix.** A holder writes a snapshot when a peer's status shows a finalized height below its pruned height, unless it already has a
later one.

**Test.** `ProducerWithCorruptSnapshotsGetsANewOneFromAPeer`. The tester's script passes.

**Cost.** Those holders write at the same time. A lying holder can cause that once in 10 minutes. No message changed.
