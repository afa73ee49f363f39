# Open: an upgrade from 0.2.0 halts if a forward clock jump is corrected

**Found by** a model tester of the lock proofs, on real processes, in two of two runs.

**Symptom.** Validators of 0.2.0 locked a block after the clocks had jumped forward by an hour, and the clocks were corrected during the upgrade. The chain halted.
In one run, a recovery, a restart and `allows_copy_loss` all failed. After a correction of 40 s, the chain resumed when the clocks caught up.

**Cause.** The [exemption for clocks that are set back](upgrade-with-clocks-set-back.md) requires the last certified block to be in the future too.

**Not fixed.** No fix was attempted.

**Test.** None yet.
