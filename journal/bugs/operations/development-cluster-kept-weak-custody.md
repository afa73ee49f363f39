# A development cluster kept three signers as it grew

Found by model testers of 0.2.0, as two bugs.

**Symptoms.** With eight holders, the second `cluster add` of a holder failed with `custody_too_weak`, and advised an option that the command
lacks. And after `cluster add producer` on four holders, one liar of five and a partition gave stale reads.

**Cause.** A draft for a development cluster kept the signer count. That breaks the copy guarantee at every third holder, and a count
below the default also lowers the release quorum.

**Fix.** Every draft that adds holders raises the count, at least to the default. In a copy of the tester's stale-read script that expects
four signers, the partition now gives no receipt.

**Test.** `test_cluster_add_raises_the_signer_count` in `tests/cluster/test_unsafe_changes.py`.

**Cost.** The guarantee cannot fall again. For a fifth holder, that [prevented replacements](../membership/dead-holder-not-replaceable.md), so the count now rises with the sixth.
