# Validators stayed in a higher view and stopped voting

**Found by** a model tester of the validators. Two of four producers and two of seven validators were cut off, and restarted as the partition ended.
Those validators never voted again, while they reported ready.

**Cause.** The two producers are f + 1, so they started Joins, which the two validators signed. A Join forbids votes in lower views. Without the
restart, the pending Join moves the other producers to its view. With it, the signed requests were gone, and a bare claim of a view is not followed while the chain runs.

**Fix.** The voting record keeps the view requests of the last Join, in its padding, so the format version stays. A validator that refuses a proposal of a
lower view sends them upward once a second, and the producers enter the lowest requested view. One set of requests thus causes at most one view change.

| Rejected | Why |
|---|---|
| Return to the lower view | The restart rule relies on a signer's views only rising (`no_view_promise` in the model) |
| Follow the bare claim, at a limited rate | One lying validator could change the view for ever |

**Cost.** One more member message, and one view change after such a partition. A record of an earlier version has no requests, so a validator that is
in this state already stays there until the views pass it. Deleting its `voting-record` ends that.

**Tests.** `ValidatorReconnectionTest.MinorityVotesAgainAfterAPartitionAndARestart`, `ReportedViewNeedsEnoughRequestsAndCountsOnce` and
`VotingRecordTest.ViewRequestsAreKeptIfTheyFit`.

**Still open.** A model tester of the operator's tools met that cost in 2 of 27 random sequences: the validator that stopped last for an upgrade had
joined failed views. No signed request of those views survives, so only the two rejected designs would help. The upgrade steps now stop the producers first.
`ValidatorThatAnEarlierVersionLeftInAHigherViewVotesAgain` is the expected failure. Its control, `ValidatorThatStoppedLastInAHigherViewVotesAgain`, now guards
the fix: since holders acknowledge blocks, the partition of the first test halts both sides, and the views catch up by themselves.
