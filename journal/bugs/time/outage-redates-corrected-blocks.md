# An outage redated blocks that corrected clocks stamped

**Found by.** A model tester of the index and date fixes. Version 0.2.0 has this bug too.

**Symptom.** All clocks were 1 h ahead for 30 s, and returned. After an outage of 2 h, a payment made since the return was 1 h
late, and had left its closed period.

**Cause.** Only the newest period has the anchor weight. After the outage, the wrong period is trusted if it has more blocks than
the corrected one.

**Fix.** Dates are [assigned in one pass](clock-excursion-changes-closed-periods.md), so a jump that was undone stays undone. The same
timestamps result from a real outage of 1 h, after which the clocks were behind for a while, so the bounds cover both readings.

**Test.** `LedgerTimesTest.OutageMovesNoBlockAfterClocksHaveReturnedFromTheFuture` and
`RangeContainsTheTrueTimeAfterMostClocksReturnAndAnOutageFollows`.
