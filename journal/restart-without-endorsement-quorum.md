# A restart halts the chain while 2 of 7 holders are absent (open)

**Found by** a model tester of the [rollback fix](rolled-back-disk-images.md). Payments worked with one failure domain down, or with two
admitted holders that did not run yet. After a restart of all other nodes they stopped. 0.2.0 resumes.

**Cause.** An endorsement quorum is 6 of 7. Five restarted holders cannot tell this from the rollback of three of them, so a lower
quorum brings that fork back. The chain resumes with a sixth holder, or by a recovery with `--accept witnesses_missing,nodes_missing`.

**Mitigation.** The review of a change warns with `restart_marginal` if the holders that are online and not new are no endorsement
quorum. It does not refuse, because the change itself halts nothing, and the risk ends when the new holders run.

**Tests.** `RollbackTest.RestartWithoutOneFailureDomainNeedsNoOperator` is expected to fail.
`ChangeTest.HoldersThatStayMustFormTheReleaseAndReadQuorums` checks the warning.
