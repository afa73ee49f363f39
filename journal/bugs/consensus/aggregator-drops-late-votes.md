# An aggregator dropped votes that the leader's sample still awaited

**Found by** `LateInvalidVotesMakeAggregatorsVerifyAndNobodyLeave`, after [a change of a restarted validator's messages](longer-fork-aborts-nodes.md) had shifted its schedule.

**Symptom.** For 20 s, no sample of the leader had a vote of the validator with the slow disk.

**Cause.** By reading: the leader samples a ballot's votes for 960 ms, but an aggregator kept only 8 ballots, a third of a second under load. It dropped later votes, so a sample had one only by chance.

**Fix.** It keeps 32 ballots. The test passes again, unchanged.

**Cost.** Four times the memory for ballots and their unverified votes.
