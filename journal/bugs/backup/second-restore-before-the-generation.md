# A second restore of the holders halts a chain whose generation was not final

**Found by** a model tester of the suspension of payments, on real processes.

**Symptom.** A recovery was applied while the prover was down, and the holders were then restored again. Nothing became final, `diagnose` reported `no_quorum` or `holders_lagging`, and `cluster recover` failed with `not_halted`.

**Cause.** The validators [require custody of that generation](../../decisions/consensus/custody-generations.md), and no holder has its start any more. Their reports omit the number that they require, so the draft counts them as voting witnesses.

**Fix.** A validator reports that number. If no quorum can form without validators that require a higher one than any holder has, and the holders have ended their replay, the draft counts no witness.
It then starts a new generation, retires wallets and suspends payments like the first. `--declare-loss` had resumed the chain too, but retired no wallet.

**Test.** `test_recovery_replaces_a_generation_that_only_validators_remember`, which no longer empties the validators' directories.

**Cost.** A flag and 8 bytes in the report of a validator that a generation has named. The reports and files of release 0.3 decode as before.

**What remains.** The first start itself is gone. If its kept blocks became final before the second restore, the second generation does not retire their wallets. That is from reading the code.
