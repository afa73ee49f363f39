# Graceful stop

## Problem

SIGTERM closed a node's sockets at once. Peers notice a closed socket immediately, so that was already faster than a
pause. But a stopped leader neither orders nor leases during the view change, its leases are proven again, and its
clients must resend everything that they were waiting for. The target is a p99 within 2 s during a rolling restart.

## Options

| Option | Result |
|---|---|
| Close the sockets, as before | Measured below, as SIGKILL, which peers cannot tell from it |
| Let the leader finalize its open proposals, then exit | Not built. Under load there is always an open proposal, so it would have to stop proposing for two rounds, and the view change would still follow. |
| Let the leader name its successor, without a Join round | Not built. It needs a new voting rule, and so a new model check, to save one round. |
| Announce the stop, and keep working until the duties have moved | Chosen. It changes no rule: it is one more reason to request a view. |

A draining producer sets a flag in its two heartbeats. Consensus then suspects it as leader and skips it as successor.
It offers no prover threads, so it gets no leases, and the next producer takes its provers. It reports `not_ready`, which
clients and load balancers already handle. It exits 100 ms after it no longer leads, holds no lease and owes no receipt,
or after 3 s. If no other producer is serving, as in `cluster down`, it does not wait for a successor. A lying flag
gains nothing that a disconnection would not.

## Measurements

`bench/failure_benchmark.py RestartTest --repeats 3 --rate 3000 --wallet-count 100000`: 4 producers, 4 provers and 4 relays
restart one after another within 30 s. Every producer leads when its turn comes. There are 32 validators on home links,
and the profile is `dev`. The 32-core machine had a load average of 40 to 67 from other builds. The graceful runs came
first; the two were not alternated.

| Stop | p99, ms | Maximum, ms | Longest finality gap, ms | Resends |
|---|---|---|---|---|
| Graceful | 829, 834, 870 | 918, 1,003, 1,022 | 539, 585, 597 | 26, 19, 69 |
| SIGKILL | 874, 1,018, 1,049 | 1,029, 1,142, 1,225 | 622, 689, 714 | 1,317, 2,023, 1,815 |

At 20,000 transfers a second, alternated, with a load average of 40 to 58:

| Stop | p99, ms | Maximum, ms | Longest finality gap, ms | Resends |
|---|---|---|---|---|
| Graceful | 1,311, 1,020, 803 | 1,507, 1,184, 962 | 781, 666, 518 | 2,594, 201, 222 |
| SIGKILL | 1,126, 1,016, 1,024 | 1,271, 1,213, 1,146 | 767, 713, 614 | 14,228, 12,202, 13,708 |

The guess was that a killed leader would miss the target. At these sizes it does not, and the difference in latency is
within the noise of this machine. The clear gain is in resends, which fall by 82 to 99%.
The parts of the change were not measured separately. Relays got
no drain: each group has a second one, and validators switch to it when the socket closes.

## What failed

The first simulated rolling restart had a transfer at 2.15 s. The simulator's client chose any connected producer, also one
that had just refused as `not_ready`, and after a disconnection it resends only on a 1.5 s timer. The real client avoids
such a producer, so the simulator's client now does too, and the same assertion holds.
