# Review of softened fault tests

**Found by** a model reviewer of the history. A model that wrote none of these commits gave the verdicts.

## Faults and checkers

| Commit | Change | Verdict |
|---|---|---|
| `ea4dae4` | Two faulty leaders end their silence after 5 s | Weaker: progress could depend on their return. `SilentLeaderTest` restores a permanent silence. |
| `5a762b0` | They report a dropped `EpochStatus` as a failed send | Kept. Honest nodes receive the same during the silence. |
| `e57c883` | Withholders send their own requests; an inflater without validators is no relay | Kept. Every answer is still withheld. |
| `7455c14` | A later vote's justify releases a lock; a producer may lack the headers that it pruned | Kept. The releasing vote is itself checked, and the gap ends at the pruned height. |
| `9b84bca` | A process that a recovery names votes without a challenge | Kept. It covers only the named process. |
| `2f62d6b` | A forged justify does not replace the true proposal | Kept. It corrects the checker's input. |
| `014843c` | Timestamps during a clock fault do not bound the ordering time | Kept. Signing times still do, and the exemption outside such faults went. |

## Failover limits

Restored: 120 ms in `FollowerFailoverTest`, and the warm-up of 2 s in `HubTest`. Four original limits are still missed, and are expected
failures beside the passing bounds: 90 ms for a lagging lessee, 110 ms for a silent prover, a margin of 20 ms for an erratic worker, and
3 s for a slower hub. `SlowLesseeTest` keeps its longer delays.

## Disk replacements

The limit of four replacements in a sharded cluster also applied to validators, and no longer does. It remains for holders.

## The drain under a small tail limit

`SmallTailLimitTest` is not fixed. A trace of its first seed shows a full tail, and finality in steps of 1.3 s over links of 90 ms. The
rate of about 50 a second is the configured limit divided by the time to finality. Only faster finality or exceeding the limit would
raise it. The test now also requires a tail that is 90% full on average.

## `pending-results`

It counted every pending result as a case, so it reported `held` without a dropped one. It now reports `not exercised` then.
The short history check now includes `lose-tail`, which dropped 19 results in a run of its own.

## Review of these changes, and of the dates and the admission window

A model reviewer who wrote none of them read the changed tests.

| Test | Verdict |
|---|---|
| `ClusterChecker`, the date limits, `block_time_test.cpp`, `AdmissionWindowTest` | As strict or stricter |
| `OverloadTest` | The goals are unchanged, and the new bound for uplinks is an additional assertion |
| `pending-results` | It fails on the same histories |
| `ReturnOfMostClocksFromTheFutureMovesNoBlockOfAClosedPeriod` | Narrower than the expected failure that it replaces: a block of an open period can still be redated. The promise concerns closed periods, and a random test now checks it. |
| `closed` in the statement check | Weaker for `from_time` with `to_height`: it accepts an open statement at any time, not only after a jump |

## Second review

Another model reviewer, who wrote none of the reviewed changes, gave these verdicts and made the corrections.

| Test | Verdict | Now |
|---|---|---|
| `ReturnOfMostClocksFromTheFutureMovesNoBlockOfAClosedPeriod` | The narrowing stands: the expected failure forbade the documented redating of open periods. But its one passing assertion was lost. | It asserts again that the block has the later date until the clocks return |
| `closed` in the statement check | Weaker | A range from a time to a height may be open only if it begins after the start of a jump that is unconfirmed at that height. Only the checker's own tests request such a range. |
| `getBlock` with 410 in `test_http_api.py` | Weaker: `test_retention.py` requested it, but did not validate it against `openapi.yaml` | It does |
