# A prover of another chain made a directory unstartable

**Found by** a model tester of other ledgers' incidents. The prover wrote its `handovers` there, and the owner failed with `chain_mismatch`.

**Cause.** A prover, like any node that awaits admission, checked only `handovers`, which epoch 0 lacks.

**Fix.** The [identity file](data-directory-of-another-role.md), or for an older directory the newest header segment. The file is written only after
the stores have accepted the directory, so a refused program leaves none.

**Test.** `test_other_roles_and_chains_are_refused`. **Cost.** One small file.
