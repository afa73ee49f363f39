# A validator that missed the survey and has a conflicting lock halts the chain

**Open.** Found by a model reading the code, and reproduced in the simulator.

**Symptom.** One of four validators locks a block, and is cut off during the draft. The recovery keeps a conflicting block. Another validator stops, and the first returns.
No block becomes final in 30 s. A second draft resumes the chain.

**Cause.** Only a certificate of a later rank releases the lock, and that needs this validator's vote. Holders attest no block that conflicts with the kept ones.

**No fix was built.** Both ways out were rejected by argument:

- If a recovery released the locks of validators that it does not name, one that was signed for a copy of the cluster could fork the original.
- If holders attested the locked block, a lying leader could [replace kept blocks](../../decisions/consensus/custody-generations.md) with a lock proof from old custody.

**Test.** `ValidatorThatMissedTheSurveyWithAConflictingLockNeedsASecondRecovery` has the expected failure, and requires that the second recovery succeeds.
