# A restart halts the chain while 2 of 7 holders are absent (open)

**Found by** a model tester of the [rollback fix](rolled-back-disk-images.md). Payments worked with one failure domain down, or with two
admitted holders that did not run yet. After a restart of all other nodes they stopped. 0.2.0 resumes.

**Cause.** An endorsement quorum is 6 of 7. Five restarted holders cannot tell this from the rollback of three of them, so a lower
quorum brings that fork back. The chain resumes with a sixth holder, or by a recovery with `--accept witnesses_missing,nodes_missing`.

**Why no rule fixes it.** Let holders 1 and 5 be absent. In one history they were down all along. In another, they returned, 3 and 6 went down, and 0, 1, 2, 4 and 5
gave a receipt; then the site with 0, 2 and 4 was rolled back. The five restarted holders have the same disks in both. A rule that resumes in the first forks
in the second, as `endorsement_no_minority` shows. The second history can only be ruled out at a higher price:

| Option | Price |
|---|---|
| Allow for the rollback of one failure domain only | The first fork returns, because a site can span several labels |
| Receipts need 6 of 7 | They stop whenever a domain of two is down, not only after a restart |
| Holders store who is absent, and a returning one counts only after four have noted it | Five live holders may give no receipt, and a power loss that destroys a domain still halts |

**Mitigation.** The review of a change warns with `restart_marginal` if the holders that are online and not new are no endorsement
quorum. It does not refuse, because the change itself halts nothing, and the risk ends when the new holders run.

**Tests.** `RollbackTest.RestartWithoutOneFailureDomainNeedsNoOperator` is expected to fail.
`ChangeTest.HoldersThatStayMustFormTheReleaseAndReadQuorums` checks the warning.
