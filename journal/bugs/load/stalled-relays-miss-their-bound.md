# Stalled relays in every group could delay a transfer for over 5 s

**Found by** a model developer. `RelayFaultTest.FinalityContinues/stall_relay_in_3_groups` measured 5,060 ms against its limit of
5,000 ms, on a branch that changed only the holders' files. The same commits passed on another base, so the limit held only on
some simulator schedules. The test is unchanged.

**Cause.** The stall causes a view change after 1 s. Honest members notice their relays' silence
2 s later, and tried two other relays for 0.7 s each before they dialled a producer. That left 0.6 s for the view change and the transfer.

**Fix.** The first search dials a producer in its second attempt instead of its third, which saves 0.7 s. Later attempts are unchanged.

**Cost.** A validator whose first fallback relay fails moves to a producer, where it might have found a second relay.

**Test.** That test failed with the same 5,060 ms just before this change, and passes with it.
