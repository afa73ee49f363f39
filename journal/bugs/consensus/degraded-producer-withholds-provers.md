# A degraded producer passed its provers on to nobody

Found by a model tester who checked the fix for a [leader without provers](leader-without-provers.md). Version 0.3.0 has it too.

**Symptom.** One of five producers reached the provers, and its links to the others had 150 ms of delay. No block became final for 62 s, until the other links returned.

**Cause.** A degraded producer owned no prover and offered no threads, even if no serving producer could take them. So nobody got a lease, and the leader did not count as cut off from the provers.

**Fix.** If the serving producers report every prover as absent, a degraded one owns all that it reaches and offers their threads. It then also takes the lead.
It still reports that it is draining: otherwise two degraded producers would each give way to the other in turn.

**Test.** `LeaderWithoutProversTest.DegradedProducerKeepsProversThatNoOtherReaches`, which timed out without the fix. The tester's script passes.

**Cost.** In that state, several degraded producers each count the same threads. No format changes.
