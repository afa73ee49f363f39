# A second restore of the holders halts a chain whose generation was not final

**Found by** a model tester of the suspension of payments, on real processes.

**Symptom.** A recovery was applied while the prover was down, and the holders were then restored again. Nothing became final, `diagnose` reported `no_quorum` or `holders_lagging`, and `cluster recover` failed with `not_halted`.

**Cause.** The validators [require custody of that generation](../../decisions/consensus/custody-generations.md), and no holder has its start any more. Their reports omit the number that they require, so the draft counts them as voting witnesses.

**Open.** No fix was tried: it needs a new field in the reports, which the command must also read from release 0.3. Nothing is paid or reverted meanwhile. The manual now says to empty the validators' directories.
`--declare-loss` also resumes the chain, but retires no wallet.

**Test.** `test_recovery_replaces_a_generation_that_only_validators_remember` is expected to fail, and then follows the manual.
