# One draft from a fast clock blocked all later drafts

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** After a `recovery draft` from a clock that was a day ahead, no node answered that key's surveys.

**Cause.** A survey's sequence is the wall time, and nodes dropped a lower one silently.

**Fix.** A node answers a lower sequence with the signer's latest survey, which proves itself, and the client continues above it.

**Test.** `HaltRecoveryTest.SurveyFromAClockThatWasAheadBlocksNoLaterDraft`, in which only the validators remember the sequence.

**Cost.** One more survey in that case.
