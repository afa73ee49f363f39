# Distance on one machine

2027-01-09.

## Problem

Between sites 70 to 220 ms apart, 150,000 transfers a second collapsed to a p99 of 10 to 22 s. It took a cluster of real hosts to see that: the
simulator had one latency for all links, or a matrix in each test, and real processes had only home links.

## Options

| Real processes | Verdict |
|---|---|
| `tc netem` on loopback | Needs root, and affects every cluster on the machine. |
| A proxy for each pair of sites | More processes, and addresses in the membership that differ by the dialler's site. |
| Each end delays what it sends | An acceptor does not know a client's site, so the handshake would have to carry it. |
| **The dialler delays both directions** | It knows both sites before the first byte. The home link's stream already does the rest. |

In the simulator, sites are a property of hosts, because a table of pairs has 16 million entries for 4,000 validators. The matrix, the home links'
rates and the cost of a lost segment are defined once, in `src/light_node/net`.

Home links add to the round trip between sites in both profiles. That puts three-quarters of the validators 20 ms farther from a regional leader than
40 to 120 ms, and raises the floor of two rounds by about 30 ms.

## Baselines

`proofledger-deployment-benchmark` with its defaults: 150,000 transfers a second for 20 s, 400 validators, one transaction for 32 transfers.

| Profile, seed | p50 / p99, ms | Worst window | Resends | Mean ms: ordering, proving, certification, finalization |
|---|---|---|---|---|
| Regional, 1 | 465 / 515 | 515 | 0 | 39, 120, 94, 206 |
| Regional, 2 | 486 / 538 | 539 | 0 | 40, 118, 107, 215 |
| Global, 1 | 1,170 / 1,412 | 1,444 | 642,000 | 122, 257, 269, 518 |
| Global, 2 | 1,058 / 1,291 | 1,314 | 647,000 | 122, 257, 205, 468 |

No run had a refusal. A validator received 0.21 to 0.24 Mbit/s, and a relay sent at most 3.1. Both global runs lost view 1 at launch. Their resends are
hedges: the client takes a producer to be late after 1 s.

## Reproducing the collapse

The first guess was that the global profile alone would show it. It does not: the simulator charges no time for execution, which leaves ordering and proving
just under the 500 ms that the admission window takes for a queue. A load scaled by 32 also fits in the window's minimum of 96 transactions a lane.

| Simulated step from idle | p50 / p99, ms | `overloaded` refusals |
|---|---|---|
| Global, `--scale 8 --validators 20` | 725 / 901 | 0 |
| The same with 0.1% loss between sites | 961 / 1,751 | 70,016 |
| Five producers 200 ms apart, 20,000 a second for 6 s, unscaled | 3,744 / 10,060 | 81,209 |

The last row is `DistanceTest.IdleProducersThatAreFarApartRefuseNothing`.
