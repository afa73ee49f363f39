# A producer that missed a restore sent its old submissions to the restored chain

**Found by.** A model tester of the payout fixes.

**Symptom.** One of five producers was suspended through a restore, which `--accept nodes_missing` allows. The repetition of a lost payout used other nonces. When the producer
resumed, up to 1,310 of 60,000 rows were paid again, before it aborted on the conflicting header.

**Cause.** A holder sends its unordered batches on every new link, and a batch names no block.

**Failed attempt.** Holders accepted batches only on a link on which the peer had announced their recovery, and a holder that had answered no survey restarted.
Recoveries were kept in memory for one epoch, so this failed after a restart of all other nodes, after a membership change, and [beside one restarted peer](restarted-peer-pools-stale-batches.md).
A survey was also the wrong evidence: an [unsigned draft](unsigned-draft-counts-as-survey.md) counted, and a [late recovery](late-recovery-restarts-all-holders.md) had none.

**Fix.** One invariant, in `RecoveryFence`: a batch enters a pool or a block only under a recovery that its sender has [confirmed](../../../docs/operate/halt-recovery.md#holders-that-miss-a-recovery).
A holder confirms one only if it was linked to a release quorum when they adopted it, or after it has dropped all its batches. That includes those of its stored, unfinalized blocks.

| Rejected | Reason |
|---|---|
| Apply the stored recovery to consensus at a start | A lock on lost blocks would survive every restart |
| Store only a number, and adopt the one that f + 1 holders claim | With fewer copies, the holders would refuse each other's batches for ever |
| Compare the view floor with the start time of the process | It depends on the holder's clock |

**Test.** Every test of `test_missed_recovery.py` but `test_lane_from_before_the_recovery_is_dropped` fails with the first attempt. `RecoveryFenceTest` covers lying peers and the file.

**Cost.** A running holder that lacks a quorum during a recovery restarts once. After a recovery, each batch message has 16 more bytes, and each new link carries the recovery.
Holders verify a recovery of an ended epoch with that epoch's governance keys, so [retired keys](retired-keys-forge-recoveries.md) must be destroyed.
