# A constant delay was taken for a queue

**Found by** a model reviewer of weakened fault tests.

**Symptom.** In the model of `AdmissionWindowTest`, 1 s of extra delay that began under load cut the goodput by up to 85% for a minute.

**Cause.** The window learned its base delay only under a light load. Under any other load it throttled, which shortened no delay, and
then took the throttled rate for the capacity.

**Fix.** The wait in a queue falls with the backlog. If the backlog halves and the delay stays, that delay becomes the base delay. A
falling capacity looks the same, so the raise is reverted if a queue appears before the rate has risen by a quarter.

**Tests.** `FixedDelayThatBeginsUnderLoadKeepsMostOfTheGoodput` was an expected failure. It now requires 60% in the first 30 s and 99%
in the next, for three rates and five delays. `FallingCapacityLeavesNoLongerQueue` covers a falling capacity. No real cluster was
measured.

**Cost.** The first seconds are still throttled. At 80% of the capacity and 450 ms, 0.4% is still refused in the second 30 s.

**Failed attempt.** Counting the leader's link delay twice raised the goodput of saturated uplinks from 82% to 86%, but added a view
change there and one with saturated threads. `UplinksAreTheLimit` still has one view change. Its light p99 was 2.6 s, and is 3.9 s since
holders acknowledge proposals, with 1.5% duplicates and a p99 of 669 ms after the drain. It had no passing bound, and now has one beside its
expected failure, which only rules out a collapse.

**Review.** A model reviewer who did not write the bound found it stricter than before: it replaced no assertion, and the goals of the expected failure are unchanged.
The reviewer's run had a light p99 of 2.8 s, 195 refusals, 1.7% duplicates, one view change, and a p99 of 623 ms after the drain.
