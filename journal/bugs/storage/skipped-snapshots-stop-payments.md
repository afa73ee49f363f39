# Skipped snapshots stopped payments with ids, while `diagnose` said `healthy`

**Found by.** A model tester of the operator's tools, on version 0.3.0.

**Symptom.** With `snapshots/` on volumes that were 52% free, every unused payment id was refused as `overloaded`, for good. Empty blocks still
became final, so no finding or alert showed it.

**Cause.** A holder kept two snapshots, and needed room for 1.5 more. Only a snapshot empties the id buffer, and a full buffer refuses new ids.

**Fix.** If a snapshot does not fit, the snapshots that its commit would remove go first. Their page files stay until the commit, because the
flush is already planned and may share them. Planning again would have marked the buffer as full for the whole write.
If it still does not fit, the refusal stays, since it bounds memory. The status, `diagnose` and an alert then report `id_buffer_full`, and another alert reports any skipped snapshot.

**Tests.** `SnapshotSpaceTest` in `test_disk_exhaustion.py`, and `alerts_test.yml`.

**Cost.** On such a volume, a holder has one snapshot during each write. If that one is damaged then, a restart needs a peer's.
