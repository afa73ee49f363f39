# `cluster remove` reports no holder online

**Found by** a model tester of the removal guard and the pruned timestamps.

**Symptom.** Just after the restart of the only current holder, whose headers had been repaired, the command said that 0 holders were online and suggested
`--accept` (2 of 2 runs). A repetition 3 s later succeeded.

**Cause.** The review counts holders that catch up or restore their history as offline, and did not say so. The others were fetching the repaired blocks.

**Fix.** If only such holders cause the warnings, `cluster add` and `cluster remove` fail with `not_ready`, name them, and suggest no `--accept`.
The warnings say "ready" instead of "online".

**Test.** `test_removal_is_refused_as_not_ready`, whose proxy reports the holders as restoring, got the tester's message without the fix.
