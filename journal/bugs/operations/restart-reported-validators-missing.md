# Running validators were reported missing after the holders restarted

**Found by.** A model tester of the index and date fixes. Version 0.2.0 has this bug too.

**Symptom.** For a moment after a restart of all holders, `diagnose` named every validator as missing.

**Cause.** The state `starting` ended with the links to holders and provers, before any vote was counted.

**Fix.** It now also waits for a vote of every validator, within the same 10 s.

**Test.** `StallReportingTest.ProducerIsStartingUntilItHasCountedTheVotes`.

**Cost.** While a validator is down, a started producer names no cause for 10 s.
