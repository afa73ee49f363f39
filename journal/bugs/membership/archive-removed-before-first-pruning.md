# An archive could leave while the producers pruned for the first time

**Found** in simulator seed 1005935 at `524de21`.

**Symptom.** The producers pruned their first segment, and the removal of one of four archives became final 0.4 s later. Three
copies remained, so the next disk replacement left two.

**Cause.** The removal guard protected only heights that a heartbeat reported as pruned. The pruner waits only for a change that it
has executed. Neither saw the other in time.

**Fix.** A heartbeat says whether its sender can prune: it has a retention limit, and the membership has enough archives. The guard
counts such a holder as having pruned the first block. That does not depend on when the pruning begins.

A model tester of this fix found that it refused to replace a dead one of three archives. The rule now applies only if the change
names a live holder, because a silent one passes no custody check (`StoppedArchiveIsReplacedBeforeTheFirstPruning`).

**Cost.** A running archive is protected before the first pruning as it is afterwards. To remove it then, turn retention off first.

**Test.** `ArchiveThatPruningNeedsIsNotRemovedBeforeTheFirstPruning` fails without the rule. The seed passes.
