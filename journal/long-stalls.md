# Stalls of a minute from raised timeouts

**Found by** models, in the [history checker's runs](history-checker.md), the [pacemaker's code](model-checking.md) and [random seeds](seed-ranges.md#left-as-it-is).
Three now reproduce in the simulator, and are **open**. In each, finality resumed without an operator.

## A restart after an outage

Half of the stake is down for 70 s. After its return, a transfer takes 0.57 s. After a second restart, one takes 64.5 s (`OutageDoesNotProlongTheNextRestart`).
The views without a certificate have raised the progress timeout to its limit, and the restarted validators vote only after it has ended the view.

**Failed attempt.** A separate back-off for views without a certificate brought the stall under 5 s. `SlowDiskTest` with four validators and syncs of 20 s then timed out
after 400 s, presumably because the two timeouts must grow one after the other. It was reverted.

## Skipped views

Sixteen producers need 65.5 s to reach a view 1,600 higher that only the validators have joined, if the leader has crashed
(`ViewThatOnlyValidatorsHaveJoinedIsReachedWithoutBackoff`). They skip only after f + 1 views have failed, with doubling timeouts. No fix was tried.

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
