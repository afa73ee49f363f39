# Views without validators' votes lifted the removal guard

**Found by** a model developer, in the simulator, while fixing [the same for a stalled disk](stalled-disk-lifted-removal-guard.md). A faulty leader ordered a signed removal
that honest holders refused. Those restarted, and the validators stopped right after the start of each of four views. The removal became final.

**Cause.** Restarted holders [take f + 1 failed views for a lock](locked-removal-halt.md). A validator that is locked and one that has stopped both send no vote.
By reading, a holder that the release quorum needs can cause the same with a false `synced_rank`.

**Fix.** Whoever locks a block stores the custody certificate that it has just verified, in the same write, and sends that [lock proof](../../../docs/internals/consensus.md#lock-proofs)
when the lock refuses a proposal. So the evidence survives with the lock, whichever other disks are lost. Only a certificate exempts a block from the removal
guard and the check of timestamps. The count of failed views, `synced_rank` and the weaker timestamp rule for locked blocks are deleted.

| Option, not built | Objection |
|---|---|
| Validators sign their locks | One signature may be a liar's, and a third of the stake is too much: with others offline, one lock denies the quorum |
| Holders store the certificates | Erased or restored holders lose them, while the validators stay locked |

**Cost.** A voting record grows by about 300 bytes, 68 for each signer and 33 for each link, within its slot. With 4,000 validators, 16 signers and 16 links
it still takes one sync; a larger one takes two. A lock that 0.2.0 wrote has no proof, and needs an operator if it is on a removal, or at most f holders still have its block.
Exempting a recovery's locked block would cover that, but one lying validator [can choose it](../consensus/lying-validator-locks-order-tip.md).

On real processes, a model tester's scripts passed once each: a locked removal through a restart of all nodes, the same locked only by holders, a locked block
through an outage with two of five holders erased, and a refused removal beside a stalled disk.
Of 300 fresh seeds, 9320213 failed: with a tail limit of 100, its backlog drained steadily but took over 60 s, as in `SmallTailLimitTest`. Without the change
that seed has another fault schedule, and passes.

**Tests.** `RefusedRemovalTest.MissingVotesDoNotLiftTheGuard` failed before. `LockProofTest` forges proofs, `RelayedLockTest` covers the last proof and locks without one, and
`VotingRecordTest.PowerLossNeverSeparatesALockFromItsOversizedProof` the file.
