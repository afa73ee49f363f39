# Lost headers delayed the repair of intact ones

**Found by.** A model tester of the operator's tools.

**Symptom.** After a restore had lost about 7,000 headers, an erased holder omitted some 20 lower ones that the archives had. It stayed
`history_stalled`, and answered `index_lagging` for intact receipts.

**Cause.** `HeaderRepairer` had one cursor. It advanced one height for each unanswered request, also after asking a pruned peer, and
returned only after the whole lost range. Its jump to the height that a reader needed last passed over the other needed heights, and
could make `is_expected` discard a valid proof.

**Fix.** Three independent searches take turns: the starts of damaged ranges, each of which is requested from every upstream; the heights
that readers need; and all damaged heights. After a usable proof, up to eight requests continue at the next height with the same peer.

**Failed attempt.** With only the search for range starts added, the headers directly above a lost one arrived one every 3 s, from the top.

**Tests.** `LostRangeDoesNotDelayTheRepairOfALowerHeader`; `RestoredHoldersCatchUpPastAHeaderThatNoNodeHas` for the failed attempt.
