# A validator's second search for a fallback tried three relays before a producer

**Found by** `RelayFaultTest.FinalityContinues/inflate_aggregates_in_3_groups`, after [a change of a restarted validator's messages](longer-fork-aborts-nodes.md) had shifted its schedule.

**Symptom.** Finality paused for 5,080 ms, against a limit of 5,000. The log showed two validators that left a producer after 20 s, and took 3.8 s to reach another.

**Cause.** Only a return to the home upstreams reset the count of attempts. The new search continued with the attempts 3 to 5, which dial relays. Why the two left their producer was not determined.

**Fix.** A fallback that has worked for 10 s resets the count. The test is unchanged.

**Cost.** Such a validator dials a producer two attempts earlier.
