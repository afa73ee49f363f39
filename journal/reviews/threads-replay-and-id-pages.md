# Threads, grouped replay and pages of ids

A model tester who wrote none of the changes had about 35 minutes, on a busy machine.

**Faults under keyed load.** Four producers and a replica wrote all ids to pages. They were killed, stopped, paused, erased or lost their snapshots, one at a time or all killed at once, and provers and validators failed too.
Clients sent new, repeated, conflicting and failing keys, and read balances, keys and statements, also stale from a replaying node. A checker compared the record with the verified stream, and the audit passed after each run.

| Holders | Faults | Transactions | Payment results | Balances | Key look-ups | Statements |
|---|---|---|---|---|---|---|
| Release, two runs | 18 | 898,000 | 42,257 | 2,328 | 27,940 | 1,465 |
| ThreadSanitizer, four runs | 66 | 461,000 | 158,848 | 2,481 | 31,620 | 1,701 |

No payment was lost or repeated, no answer was wrong, no node crashed, and the sanitizer reported nothing, also in at least 14 started snapshot downloads, in an audit of 270,000 transactions, and in `test_upgrade_ids` with its standby.
Only the last run, of 55 s and 3 faults, had the page look-ups and worker pool of `cf21a6c3`. One load outlasted the script's timeout, because the instrumented holders finalized less than it offered.

**The audit** passed with one holder's blocks damaged, and failed with damaged genesis accounts and, after about 150 s, with blocks that all holders had lost. Forged signatures and wrong roots were checked only by running
`audit_tests` and `BlockGroupTest`. Its flush to a scratch file, which starts at 8 million transactions, did not run.

**Finds.** [A burst of uncached keys delays light senders](../bugs/load/burst-of-uncached-keys.md), which is open, and the [manual's stale read from one holder](../bugs/commands/stale-read-from-the-only-holder.md) was refused.

**Altered tests.**

- `AdmissionFollowsTheMeasuredRateOfPageReads` is a better test than the comparison with a constant that it replaced, but covers only a steady overload, so it did not justify closing the known issue. A burst now has an expected failure.
- `LongReplayOfStoredBlocksIsSkippedWithASnapshotOfAPeer` had become weaker, with a longer replay. Its delay is now 7 ms instead of 20. The snapshot is also taken at 5 ms; at 2 ms the producer serves after 0.6 s without one.
- `EmptyProducerSyncsWithoutFetchingPrunedBlocks` and `ForgedTimeTest` wait for a precondition, and keep their assertions.
- Four tests lost their markers and kept their limits. `PageReadBudgetTest`, `IdViewTest` and `LeaseSchedulerTest` only follow new interfaces. Three mutations name equivalent lines; they were read, not run.
