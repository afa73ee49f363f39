# Stalled relays in every group can delay a transfer for over 5 s

**Found by** a model developer. `RelayFaultTest.FinalityContinues/stall_relay_in_3_groups` measured 5,060 ms against its limit of
5,000 ms, on a branch that changed only the holders' files. The same commits passed on a later base, so the limit holds on
some simulator schedules and not on others. The test is unchanged.

**Cause**, from the log of a passing run. The stall causes a view change after about 1.5 s. Honest members notice their relays' silence
2 s later, and try two other relays for 0.7 s each before they dial a producer. That leaves about 0.1 s of the limit.

**Open.** No fix was tried. Dialling a producer in the second attempt would save 0.7 s, and load the producers more.

**Test.** None fails on the present schedule.
