# A recovery without witnesses can replace unreported final blocks

Suspected by a model that read the documentation of 0.2.0. **It stays open.**

**Symptom.** Every disk with a final block is lost or unreachable, as are the voting records of its signers. Governance signs with
`--accept witnesses_missing`, and the block is replaced.

**Why no fix exists.** All reachable disks, and all supplied receipts, are the same as in a history in which that block never existed. A procedure
that resumes the chain in that history resumes it in this one. The only alternative is to stay halted, which is the default.
What changed is that [every reachable disk counts](../backup/backup-across-handover-fork.md), and that `diagnose` and `audit` fail once the node returns.

**Test.** The expected failure in `tests/cluster/test_fork_detection.py`.

**The drafter's clock** was suspected too, and was only reasoned about. Each signer refuses a view floor that disagrees with its own clock, or
is not above every reported view. Any certificate has a signer among honest witnesses with a third of the stake, so their reports bound
every certified view whatever the clocks say. Only votes in higher views that no witness entered depend on the clock, and so does a
recovery without witnesses.
