# A disk that had just stalled counted as a copy in a removal

**Found by** a model tester of the nodes. A holder's disk stalled under 2 s before another holder was removed, which left a final block on two members.

**Cause.** The guard judges by heartbeats, and cannot tell a stall that short from the usual lag. The removed holder was then the third
custody signer of the epoch's last blocks.

**Fix.** A holder attests the block that removes it only after three holders that stay have attested that block, and so its unfinalized
ancestors. A custody certificate has either an honest removed signer, which has seen those three, or only signers that stay or lie.
No message and no rule of the validators changes. The heartbeats still decide admission and the copies of older blocks.

| Option | Verdict |
|---|---|
| Validators require three signers that stay | Not built: it changes their rules |
| Every holder awaits three attestations | Deadlock: none attests first |

**Tests.** `HolderRemovalTest.HolderWhoseDiskHasJustStalledIsNoCopy` was an expected failure, and has the mutation `removal-attestations`.
`DiskStallDuringARemovalKeepsThreeCopiesAndFinality` stalls the disk before and after the submission, and counts the copies on the members' disks.

**Cost.** A last block that needs the removed signer takes one more message delay. If a needed disk stalls once the removal is ordered, finality
waits until a later leader drops the change. As for the rest of the guard, `allows_copy_loss` and a [locked change after restarts](locked-removal-halt.md) skip the rule.
