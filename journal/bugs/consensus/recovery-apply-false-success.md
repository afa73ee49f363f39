# Applying an earlier recovery reported success in a new halt

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** In a second halt, `recovery apply` of the first halt's file printed that the chain had resumed.

**Cause.** It waited for a height above the file's lock, which the chain had passed long before.

**Fix.** The height must also exceed the final height before the command. Otherwise it fails with `timeout`.

**Test.** The end of `test_two_signers_resume_a_chain_that_lost_a_third_of_its_records` in `tests/cluster/test_halt_recovery.py`.

**Cost.** One more status request, which takes 2 s if a holder is down.

**Again, without a holder of the genesis.** A model tester of the operator's tools found that the one query of the initial height then always
timed out, and counted as height 0. `apply` now takes that height from any holder that answers, ready or not, and fails if none does.
`test_recovery_after_replacements.py` shows it.
