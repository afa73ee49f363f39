# Stalls of a minute from raised timeouts

**Found by** models, in the [history checker's runs](../../decisions/testing/history-checker.md), the [pacemaker's code](../../decisions/consensus/model-checking.md) and [random seeds](../../measurements/seed-ranges.md#left-as-it-is).
Three reproduced in the simulator. [A restart after an outage](outage-prolonged-restart.md), [skipped views](view-known-only-to-validators.md) and [a flood of jobs](job-flood-prolongs-stalling-leader.md) are fixed.
In each, finality resumed without an operator.

## Not reproduced

- **Faulty relays.** `RelayFaultTest` bounds the delay at 5 s for 58 validators, and passes. The run with 502 processes that took 20 s was not repeated.
- **Seeds 1756 and 6082199** replay only on their commits, and were not rerun. `ProofPool` still scans a block's proofs linearly.
- **The audit that did not finish** left no log.
