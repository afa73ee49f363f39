# Pruning changed a closed period

**Found by** a model tester of [the stable dates](clock-excursion-changes-closed-periods.md). After the clocks were set back or had jumped, a
producer pruned that step and restarted. It then dated later blocks differently than before, and than an archive.

**Cause.** The timestamp index was stored only every 16,384 blocks, and otherwise began again above the pruned height. A pruned
block also counted as one of version 0.1.0, since its rules version could not be read.

**Fix.** Before it deletes blocks, the pruner extends the file `pruned-timestamps` with their runs and the first checked height.

**Test.** `PrunedTimesTest.RestartAfterPruningAClockStepMovesNoBlock`. The three cases of the tester's script now pass.

**Cost.** Each pruning reads its headers once more, and writes a small file.

**Open.** A producer that pruned the step under an earlier version, or whose file is damaged, does not fetch those headers again.
`ProducerThatPrunedAClockStepBeforeItsUpgradeDatesLikeAnArchive` is expected to fail. So is `ReplacedProducerDatesLikeAnArchive`: an empty
holder may prune before it has restored the old headers. That test first passed by its timing, and failed after an unrelated change.
Waiting for those headers would delay a replacement by about two minutes for each million blocks, so the runs should come from the
archives instead; that was not built. A backup has the file.
