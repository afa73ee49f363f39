# Stalls of a minute from raised timeouts

**Found by** models, in the [history checker's runs](history-checker.md), the [pacemaker's code](model-checking.md) and [random seeds](seed-ranges.md#left-as-it-is).
Three reproduced in the simulator. [A restart after an outage](outage-prolonged-restart.md) and [skipped views](view-known-only-to-validators.md) are fixed, and the third is **open**.
In each, finality resumed without an operator.

## A flood of jobs

Seven producers share one prover thread under `reference`, at 200 transfers a second. One runs `flood-jobs`, and after 10 s the leader runs `omit-leases`.

| `segment_size` | A transfer before that leader | With it |
|---|---|---|
| 32 | 0.17 s | 3.4 s |
| 1 | 4.2 s | 112.9 s; the backlog then outlasted the 60 s of `finish()` |

The timeout for a stalling leader follows the measured lease times. The second run is probably overloaded too, and no run without the flood separated the two causes. It took 69 s,
so it is not a test.

## Not reproduced

- **Faulty relays.** `RelayFaultTest` bounds the delay at 5 s for 58 validators, and passes. The run with 502 processes that took 20 s was not repeated.
- **Seeds 1756 and 6082199** replay only on their commits, and were not rerun. `ProofPool` still scans a block's proofs linearly.
- **The audit that did not finish** left no log.
