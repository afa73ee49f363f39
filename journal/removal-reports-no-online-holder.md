# `cluster remove` reports no holder online

**Found by** a model tester of the removal guard and the pruned timestamps.

**Symptom.** Just after the restart of the only current holder, whose headers had been repaired, the command said that 0 holders were online and suggested
`--accept` (2 of 2 runs). A repetition 3 s later succeeded. The cause was not traced.

**Open.** No fix was tried, and there is no test yet.
