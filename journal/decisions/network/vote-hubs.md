# Vote hubs

> Later: [Aggregators](aggregators.md) replaced the hubs. [Full-size runs](../../measurements/full-size-runs.md) has the reference deployment.

## Problem

A transfer waits for up to two and a half vote rounds. A round took 229 ms on the reference deployment, and 192 ms in the
simulator. [Earlier attempts](vote-latency.md) to use round trips within a group had gained 2 ms.

A round lasts from the leader's proposal to its certificate. *Degraded* means 20% of the stake offline and 1% packet loss.
Nothing here was measured on the reference deployment.

## Roofline

With a relay's round trip r and a member's m, a vote returns after 1.5 r + 0.5 m, plus two hops between failure domains.
So the relay counts three times as much as the member. Half of that is on the way up, where a vote has 300 bytes. The way
down is bound by bandwidth: a relay's 5 Mbit/s carry 12 copies of a proposal, so the quorum needs over a third of all relays.

From a Monte Carlo model of the two-thirds quantile, with two seeds. Its script is not committed.

| Bound, 4,000 validators | ms |
|---|---|
| Every validator connected to the leader, propagation only | 93 |
| Within the push budgets: any member may use any relay, all votes return through the fastest, no processing or timers | 146 |
| The chosen design, propagation only | 146 |
| And processing and timers | 157 |
| And the queue on each relay's uplink | 170 |

## Options in the model

| Each by itself | Round, ms | Degraded |
|---|---|---|
| Before | 188 | 222 |
| A relay pushes to its farthest members first | 188 | 222 |
| Spare connections go to the latest validators, not to any late one | 189 | 223 |
| 39 spare connections instead of 32 | 185 | 223 |
| Proposals a fifth smaller | 185 | 220 |
| The faster relay of a group pushes to up to 12 | 185 | 220 |
| Late members try random other relays | 181 | 206 |
| 128 fast relays move to the leader's failure domain | 181 | 220 |
| Votes also go to the fastest relay of 2, 4 or 8 groups, their *hub* | 181, 175, 171 | 208, 199, 194 |
| **Hubs for 4 groups, connected to the leader's failure domain** | **170** | **195** |

I had expected the way down to matter most. Eight groups would double a hub's messages, and probably exceed a relay's 30% of a core.

The leader chooses the hubs because a whole group must agree: two partial sums with a common signer cannot be added. Producers
measure, so a relay cannot claim a shorter round trip than it has. The two home relays still get every vote, so a hub that drops
votes costs only its gain.

## Each change's gain

`fan_out_benchmark --validators 1000 --direct_validator_count_max 8 --seconds 3`, seed 1, with temporary switches. Differences
under 1 ms are noise.

| Change | Mean round without and with it, ms | Verdict |
|---|---|---|
| Hubs | 192.9, 179.0 | Kept |
| A hub dials the leader's failure domain | 179.0, 170.1 | Kept |
| Producers there forward every 1 ms, the others every 8, instead of 4 | 171.5, 170.0 | Kept |
| Producers push to relays before direct validators | 170.5, 170.1 | Kept |
| Other relays send every 16 ms instead of 8 | 170.1, 170.1 | Kept, for fewer messages. 32 ms costs 6 ms when degraded. |
| Hubs send every 4 ms instead of 8 | 170.0, 168.5 | No: 30% more inbound traffic for a producer |
| A hub paces its pushes, so that sums overtake them | 170.7, 170.7 | No; in commit `572c306`. The deciding sums leave after the pushes. |
| Two members move to the relay whose heartbeats arrive first | 170.1, 171.5 | No, against the model; not committed |

With all kept changes, seeds 1 to 3 give 169, 174 and 168 ms, against 193, 198 and 194 without hubs.

| 4,000 validators, before rounds overlapped proving | Round, mean / worst | Proof to finality, median / worst | Votes/s | Busiest producer, Mbit/s out / in | Busiest relay, Mbit/s up |
|---|---|---|---|---|---|
| Without hubs | 192 / 197 | 450 / 506 | 10.3 | 17.1 / 11.4 | 3.2 |
| With hubs | 171 / 173 | 397 / 438 | 11.7 | 19.1 / 19.4 | 4.4 |
| Degraded, without | 239 / 261 | 555 / 639 | 8.3 | 13.9 / 8.4 | 4.4 |
| Degraded, with | 208 / 221 | 481 / 545 | 9.7 | 15.6 / 14.4 | 5.7 |

With the overlap, the rounds take 172 and 212 ms, and a producer sends 19.8 Mbit/s. So the producers' budget now limits the vote
rate: a shorter round needs smaller proposals or fewer spare connections. When degraded, the busiest relay exceeds its
5 Mbit/s. The benchmark charges two round trips for a lost packet, which is less than a retransmission timeout.

## CPU time

More rounds cost more CPU, and on shared hosts that is queueing delay.

| Change | Gain |
|---|---|
| Forwarders verify votes only when the leader's heartbeat asks for it | A relay's signature work: 7.9% of a core to 3.2%, simulated |
| A custody certificate's signatures are verified as one list | Proof and custody: 0.09 ms with IFMA, from the 0.45 [recorded earlier](../consensus/validator-cost.md) |
| A quorum's keys are summed from the previous quorum's | A validator's signature work: 3.1% to 2.7%, simulated. Real quorums vary more. |

Deferral had been rejected for the round that it loses at each switch. An invalid sum now ends it for an hour, so a faulty relay
causes that loss once an hour for each leader and epoch. For 250 ms after a deferral, tallies also count provisional claims. Otherwise the
first one would be empty, and all 4,000 validators would send their votes again.

With 80 real validators on home links, at a load average of 119, a hub took 15.6% of a core, another relay 10.4% and a member 4.4%.
A member spends 58% of its time in user code of the two threads that verify and sign. Overlapping the sync was not built: signing is
0.37 ms, and syncing before the justify is verified would store an unverified lock.

## A failure domain fails

The layout paired consecutive producer indexes, which is safe only if domains alternate. It now pairs different domains.

Mean / worst round in the 4 s after `--domain-fault` hits a domain without the leader, with 1,000 validators:

| Fault | Without hubs | With hubs |
|---|---|---|
| Crash | 197 / 216 | 179 / 187 |
| Partition | 204 / 232 | 190 / 215 |
| 120 ms more round trip to validators | 213 / 220 | 189 / 197 |

A relay whose producer is silent still takes 2 s to dial another. No round waits for that, because the group's other relay
delivers and carries the votes, so the timeout stayed. In the last two cases the busiest relay sends up to 6 Mbit/s.

## A wrong first estimate

A round trip was first the minimum of three samples, and counted from the first. A pong can wait 25 ms behind a proposal's copies, so
after a hand-over hubs were replaced at random, and validators counted 1,453 new links. With the minimum of 4 to 16 samples, they count 3.
A rise of over 40 ms counts after three samples.
