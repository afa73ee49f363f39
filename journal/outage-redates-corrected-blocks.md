# Open: an outage redates blocks that corrected clocks stamped

**Found by.** A model tester of the index and date fixes. Version 0.2.0 has this bug too.

**Symptom.** All clocks were 1 h ahead for 30 s, and returned. After an outage of 2 h, a payment made since the return was 1 h
late, and had left its closed period.

**Cause.** Only the newest period has the anchor weight. After the outage, the wrong period is trusted if it has more blocks than
the corrected one.

**Fix.** None was built. The same timestamps result from a real outage of 1 h, after which the clocks were behind for a while.
Trusting the later period would give that case wrong exact times, so a fix must keep the dates of the later period and bound both.

**Test.** `LedgerTimesTest.OutageMovesNoBlockAfterClocksHaveReturnedFromTheFuture` is expected to fail.
