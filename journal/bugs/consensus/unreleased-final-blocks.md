# A rollback reverted final blocks that had no receipt yet

**Found by** one of 100 random scenarios of the [rollback fix](rolled-back-disk-images.md). Another later showed rolled-back validators starting a view a second time.

**Cause.** Between a finality certificate and the holders' sync of it, only the validators' records protected the block.

**Fix.** [Acknowledgements](../../../docs/internals/consensus.md#acknowledgements). Each holder runs the validators' `VotingRules` on every proposal, with the same
record file, and tells the leader once its record is durable. That overlaps with the validators' round, so there is no further phase.

1. A collector uses a quorum only after a release quorum has acknowledged its proposal. So a release quorum is locked on every final block.
2. Only the first certificate of a view can leave a locked block out. In a view with an endorsed Join, it needs an endorsement quorum, which has an intact
   holder of that release quorum. In other views, no rolled-back validator votes.
3. To keep that true, a validator that voted by rule (b) abstains again if its view ends without a certificate.

A holder's lock is that of a validator that voted, so the model's results on progress, and the leader's handling of locks, apply unchanged.

| Rejected | Why |
|---|---|
| Endorsers report their stored blocks | Attestations have no rank, so nobody can tell which of two forks was final. Unprovable blocks have custody too, and 8 signers of 16 are too few. |
| Holders sync each certificate before it is published | A sync and a round trip more in every round, and a stored certificate that may have to be discarded |
| Validators adopt the endorsers' locks | One lying holder could name a block that never finalizes |
| An endorsement quorum for every first certificate | A restart of the holders alone would then need 6 of 7 |

**Cost.**

- Finality needs a release quorum. Before, it continued with a custody quorum, without receipts or reads.
- A holder writes and syncs 8 KiB for each proposal that starts a view or commits a block. A round lasts at least that long at a release quorum.
- One more member message, and one more field of `ProducerStatus`.
- The overload of protocol threads is chaotic: during development, its default seed had a view change, and so failed, until holders stopped writing
  records that lock nothing new. Latency at scale was not measured again.

A model reviewer found that backups copied the new record, which a restored holder ignores. They omit it (`test_backup_omits_the_voting_record_of_a_holder`).

A lying leader can skip the wait, so the promise about rollbacks still assumes honest holders.

**Tests.** `RollbackTest.UnreleasedFinalBlockIsKept`, whose syncs now take 300 ms instead of 60 s, since finality waits for them; it forks without the wait.
`AcknowledgementTableTest`, `VotingRulesTest.ViewWithoutACertificateLeavesTheNextOneToAnotherEndorsement`, and `acknowledgement_*` in the model. The random rollback phase
now cuts the power at any moment.

**Seeds.** Of 91000001 to 91000400, none forked and nine failed another check. Eight could not read an old header, and in one, a rolled-back
validator voted again at a rank that it had forgotten. Both failures also occur without this change, in seeds 91000084 and 91000379.

## Review

A model reviewer who did not write the change read the code and the changed tests. It found that [a view could start twice](repeated-view-after-rollback.md), without a fork.

| Test | Verdict |
|---|---|
| `understate-heights` forges acknowledgements | Stricter: the liar can do more, and no assertion changed. Otherwise the read behind a lying leader would only seem fixed. |
| `test_damaged_survivor.py` deletes `consensus/` | As strict for a disk without any certificate. With that directory, the old tests locked the payment or stopped with `block_data_missing`. No test covered that, so `test_lock_in_the_voting_record_does_not_hide_a_final_block` was added. |
| `UnreleasedFinalBlockIsKept`, with syncs of 300 ms | As strict: the mutation `acknowledgement` makes it fork. |
| `DeadSuccessorIsSkipped`, with seven producers | Same limit and assertions. It no longer shows finality with two of four holders, which is the cost above. It now asserts that the two crashed producers were the validators' only upstreams. |
| `NewLeaderRetriesWithTheValidatorsLock` | As strict: it still asserts that only the validators have the certificate. |
| `finalize_change_without_release_quorum` | As strict: its callers still assert that the next epoch waits. |
| The rollback phase of the random scenarios | Stricter: it no longer waits for a release. |

`acknowledgement.pml` has one proposal in flight, and assumes that every Join is endorsed. Rule 3 therefore has only its unit test and its mutation.

Of 24 mutations that were run, 23 were caught. `read-grants` was missed: since a release waits for a release quorum to
[sync the certificate](rolled-back-disk-images.md), the final heights of a read quorum already cover every released block. A model reviewer found
that dropping the mutation left the check of the grants untested. It is listed again, with `FreshnessMonitorTest.ReadAwaitsTheHeightThatASilentHolderWasGranted`.
