# A restart of all nodes halted the chain if the pruned producers had no usable snapshot

**Found by** a model tester of the operator's tools.

**How it showed.** Four pruned producers restarted with corrupt or deleted snapshots, together with four archives that had every block but no
snapshot above the pruned height. No block became final until the producers were erased.

**Cause.** A holder [writes a snapshot for such a peer](../storage/pruned-producer-without-snapshot.md), but did so only with a current state. After a
restart that takes a new final block, which needed the producers that were waiting for the snapshot.

**Fix.** Any holder with a state above the peer's pruned height writes it. The peer checks it against a final header, as always.

**Test.** `ArchivesWriteASnapshotWhileTheChainIsHalted`.

**Cost.** A holder that is still replaying can write such a snapshot too, and loads a newer one only afterwards.
