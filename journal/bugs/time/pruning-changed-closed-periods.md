# Pruning changed a closed period

**Found by** a model tester of [the stable dates](clock-excursion-changes-closed-periods.md). After the clocks were set back or had jumped, a
producer pruned that step and restarted. It then dated later blocks differently than before, and than an archive.

**Cause.** The timestamp index was stored only every 16,384 blocks, and otherwise began again above the pruned height. A pruned
block also counted as one of version 0.1.0, since its rules version could not be read.

**Fix.** Before it deletes blocks, the pruner extends the file `pruned-timestamps` with their runs and the first checked height.

**Test.** `PrunedTimesTest.RestartAfterPruningAClockStepMovesNoBlock`. The three cases of the tester's script now pass.

**Cost.** Each pruning reads its headers once more, and writes a small file.

**Left open,** and [fixed later](replaced-producer-dated-unlike-an-archive.md): a producer that pruned the step under an earlier version, lost
the file, or pruned before it had restored the old headers. The test of the last case first passed by its timing, and failed after an
unrelated change.
