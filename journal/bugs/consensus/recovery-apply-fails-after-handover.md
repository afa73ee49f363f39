# `recovery apply` failed although it had resumed the chain

**Found by** a model tester of the core, in 4 of 4 runs with a pending membership change and one holder down.

**Cause.** The command awaited the absent holder's answer. The change finalized meanwhile, and the later epoch gave `recovery_outdated`
before the other holders' confirmations were considered.

**Fix.** A later epoch is an error only if no holder has confirmed the recovery. The command still awaits a new final block.

**Test.** `test_apply_succeeds_if_a_pending_change_then_ends_the_epoch`.
