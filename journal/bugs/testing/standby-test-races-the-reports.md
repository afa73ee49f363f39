# The test of a standby with an invalid registry failed on a busy machine

Found by a model reviewer of the tests, in one run at a load average of over 130.

**Symptom.** `test_standby_survives_a_registry_that_becomes_invalid_before_the_switch` timed out after 300 s, and no holder had seen the activation.

**Cause.** The test damages the token registry and then submits. Each holder withdraws its report of the next release about a second later. If all four have done so before `submit` reads the reports,
it also warns with `leader_lost`, which the test did not accept. The refusal is right. With a pause of 6 s before the submission, it gave exactly that error.

**Fix and test.** The test also accepts `leader_lost`; its assertions are unchanged. It passed with and without the pause. The product is unchanged, and nobody else has reviewed this.
