# Earlier signs of a slow worker

> Later: [Pace and a slowly averaged delay](pace.md) replaced the second average.

2027-01-09.

## Problem

[One rule for lateness](lateness.md) missed four limits that the mechanisms before it had met. Three were expected failures, and one test had a longer delay.

## Changes

| Limit | Change |
|---|---|
| A lagging lessee loses its lease within 90 ms | The oldest block's lease is repeated once it is past due, if its lessee has not stored the block and most producers have stored the next |
| A silent prover's jobs are repeated within 114 ms | A timely result of another prover rules out a common stall, so the timeout loses its margin and its extension |
| An erratic worker counts as 20 ms slower | A slow sample has the weight 1/2 instead of 1/4 |
| A delay of 9 ms shrinks a lessee's segments | A second average covers the first 20 ms of delay, which the slowdown ignores. It expires after 400 ms. |

## Each change by itself

`proofledger-proving-benchmark --scale 16`, seeds 2 to 4, in the first version of each change.

| Change | `slow-lessee`, p99 ms | `killed-leader`, p99 ms | `killed-leader`, repeated core-seconds |
|---|---|---|---|
| None | 274, 281, 259 | 312, 309, 300 | 7.5, 7.5, 1.8 |
| Lagging lessee, for every block | **198, 198, 198** | 352, 322, 357 | 12.4, 13.5, 8.8 |
| Silence, for lessees too | 274, 281, 259 | 322, 276, 297 | 18.4, 14.8, 9.4 |
| Weight | 274, 297, 278 | 331, 312, 238 | 5.8, 2.2, 3.7 |
| First 20 ms | 289, 269, 284 | 287, 258, 215 | 2.2, 5.4, 3.7 |

Two of them about doubled the repeats after a leader's death, probably because lessees then wait for the dead lane's batches. So only the oldest
block's lease is repeated early, and the silence rule judges only provers. At first a small delay also caused probes. Under `whir`, those copied
jobs of 4 s to measure 5 ms.

## Result

Seeds 21 to 23, default scale, p99 of the proving stage in ms.

| Fault | Before | After |
|---|---|---|
| `none` | 97, 103, 97 | 98, 105, 98 |
| `slow-lessee` | 283, 260, 258 | 225, 172, 225 |
| `paused` prover | 272, 228, 272 | 300, 290, 242 |
| `killed-leader` | 303, 345, 312 | 335, 321, 317 |
| Its repeated core-seconds | 5.1, 13.3, 4.2 | 11.9, 6.6, 6.8 |

Only the slow lessee gains. The paused prover is slightly worse on two seeds, for a reason that I did not isolate.
