# A restart hid a stall without a release quorum

**Found by.** A model tester of the index and date fixes. Version 0.2.0 never reported this stall.

**Symptom.** With three of eight holders stopped, a restarted holder said that a block had just become final, and reported no
stall for 10 s.

**Cause.** The replay after a start finalizes the stored blocks that were never released, so the age starts from those. The
released height and its time are not stored.

**Fix.** Since the holders [acknowledge each proposal](../consensus/unreleased-final-blocks.md), no block becomes final without a release quorum. So the last
stored block is as old as the stall. The other holders' heights were rejected: the highest rises with their restarts, and the lowest may only lag.

**Tests.** `StallReportingTest.RestartWithoutAReleaseQuorumKeepsTheFinalityAge` and `RestartWithAnUnreleasedBlockKeepsTheFinalityAge`.
