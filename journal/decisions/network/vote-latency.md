# Vote latency

> Later: [Hubs](vote-hubs.md) use round trips and defer verification after all. [Full-size runs](../../measurements/full-size-runs.md) has the reference deployment.

## Problem

On the [reference deployment](../../measurements/reference-deployment.md), a block took 590 ms on average from its proof to finality, the largest
part of a p99 that missed its goal. The simulator gave 492 ms at the median and 556 at worst.

Unless stated otherwise, numbers are from `fan_out_benchmark` with 4,000 validators, one seed and 100 blocks, as median / worst
in ms. [docs/data/fan-out.csv](../../../docs/data/fan-out.csv) has the runs that the committed code can repeat. Blocks come every
50 ms and lock phase with the proposals, so differences under 10 ms mean little. Nothing here was measured on the reference
deployment yet.

## Where a round goes

A block waits for the next proposal (0 to half a round), takes two rounds, and 10 ms to another producer. The round's parts
are from a Monte Carlo model that adds one cost at a time and takes the two-thirds quantile. Its script is not committed.

| Part | ms | Sum |
|---|---|---|
| Propagation: producer, relay, member, the nearer relay, producer | 160 | 160 |
| Hops between failure domains, down and up | 15 | 175 |
| Nine copies of 3 KB on a relay's uplink | 13 | 188 |
| 512 late validators go direct | -12 | 176 |
| A member verifies, syncs and signs | 3 | 179 |
| Send intervals at relays and producers | 5 | 184 |
| The leader sums and verifies | 4 | 188 |

The simulator now has a round of 194 ms, from 215. So 35 to 40 ms of the old round were spent on the way up, between timers
and pairings, and that was the only large part that links and budgets do not fix.

## Changes

| Step | Latency | Votes/s | Relay signature CPU | Producer out, Mbit/s |
|---|---|---|---|---|
| Before | 492 / 556 | 9.3 | 9.9% | 14.5 |
| Uncompressed signatures | 477 / 532 | 9.7 | 9.5% | 15.4 |
| And the provisional path, with the verified one at 40 ms | 448 / 506 | 10.3 | 7.9% | 16.9 |
| The same when every provisional sum fails, run as `provisional_vote_interval_ms = 0` | 488 / 549 | 9.4 | 7.1% | 14.8 |

With 20% of the stake offline and 1% loss, 599 / 712 became 559 / 633.

**Uncompressed signatures.** When claims reached a quorum, the leader still had to decompress those of all incomplete groups
and of the direct validators, at 45 µs each. Decompressing in the background was the first idea, but near the quorum parts
arrive about as fast as one thread decompresses them. Sending 96 more bytes removes the square root everywhere.

**The provisional path.** A relay adds each vote to a running sum without a pairing, and sends that at most every 8 ms. The
leader checks one sum for each ballot. Blame was the difficulty:

| On an invalid sum | Verdict |
|---|---|
| The leader bisects | Ten pairings for each faulty group on one machine, which is seconds with a third faulty |
| The leader tells forwarders to start verifying | A new message, and a lost round at each switch |
| Every vote also takes the verified path, which alone assigns blame | Chosen |

The repair, fallback and penalty rules are therefore unchanged. The price: a faulty relay that lies only in provisional sums
is never identified, and can hold every ballot to the fourth row above, which is the old latency. A faulty member is caught by
its relays' verified path, and then stays out of their sums for an hour.

Two faults were found on the way:

- In simulator seed 3, a faulty relay claimed whole groups, and its honest partner forwarded that claim, with its own bit in
  it. A relay now takes only the sender's own vote.
- In a test with very short rounds, a proposal that was fetched from the standby was already obsolete when it arrived. The
  validator then kept a direct link that had stopped pushing. It now also drops the link when it misses a certified proposal.

### Real processes

One cluster of 250 validators on home links, 4 producers with 8 spare connections each, 500 transfers a second for 10 s. It
was restarted with alternating settings, and audited at the end. Both settings send uncompressed signatures. The 32-core
machine had a load average of 84 to 127 from other work, rising through the series, which favours the first run of each pair.

| | Mean from proof to finality, ms | Relay, % of a core | Validator |
|---|---|---|---|
| Defaults | 499, 490, 511 | 11.6 to 12.2 | 2.9 to 3.1 |
| Verified path only, at 20 ms | 534, 547, 574 | 12.1 to 12.7 | 2.7 to 2.8 |

A first pair of runs on two different clusters gave 523 against 528. Round trips are drawn from the chain id, and with 26
relays that draw matters as much as the change.

## Tried and not adopted

| Option | Result | Why not |
|---|---|---|
| K = 3 | 422 / 460 (60 blocks) | 25 Mbit/s for a producer. Half again as many votes would take a real validator from 6% to about 10% of a core and a relay from 25% past its 30%. The model check covers K = 2 only. |
| 38 spare connections | 443 / 500 | 63 connections and 18.9 Mbit/s leave no slack |
| Provisional sums every 4 ms | 438 / 500 | Up to twice the messages on the real leader's protocol thread, which is 60% busy and which the simulator does not charge |
| One open proposal | 489 / 581 | Half the votes and 9.6 Mbit/s, for 75 ms at the tail |
| One proof per block | 465 / 535 | 21.4 Mbit/s for a producer, and 3.9 up for a relay |

I expected more from using round trips. These runs gave nodes the true values, so they are upper bounds. They have 1,000
validators, 8 spare connections and 60 blocks, where the default gives 444 / 497 and 10.4 votes a second:

| Option | Result | Votes/s |
|---|---|---|
| A relay pushes to its nearest members first | 444 / 499 | 10.4 |
| To its farthest members first | 444 / 498 | 10.4 |
| Farthest first on relays under 65 ms, otherwise nearest first | 440 / 497 | 10.5 |
| Members move to the nearer relay while that saves more than its longer queue costs | 440 / 498 | 10.4 |

The last one also takes the busiest relay from 2.9 to 4.7 Mbit/s. Votes already return through the nearer relay, and an order
that helps one member across the quantile delays another.

Not built, by calculation: 300 bytes less in a proposal save 1.3 ms a round. Overlapping a member's sync or signature with
its verification saves under 1 ms each. Moving 156 relays to the spare connections of the leader's failure domain saves about
5 ms a round, net of the direct validators that they displace.

## Large proofs

With 256 KiB proofs, heartbeats queued behind a proposal for 2 s, so validators took their relays for dead and dialled the
producers. That is fast while producers have bandwidth to spare, at 5 to 20 times their budget, and collapses at 4,000.

A proof must reach 3,600 validators that accept no connections, so only the 400 relays can serve them: 9 copies on a
10 Mbit/s uplink, or 1.9 s. Chunks or erasure codes cannot lower that, because the relays are already evenly loaded. The cure
is to send no more than that carries: the leader [paces](../../../docs/internals/consensus.md#large-proofs) extensions, finalizes with empty
proposals, and timeouts allow for the transfer.

Median / worst in seconds; then the busiest producer's Mbit/s and connections:

| Validators | Before, two blocks a second | Paced, two blocks a second | Paced, a block every 5 s as under `stark` |
|---|---|---|---|
| 250 | 0.35 / 0.35; 110, 25 | 5.1 / 7.1; 0.9, 2 | 2.4 / 2.4; 0.9, 2 |
| 1,000 | 0.51 / 0.67; 385, 88 | 4.5 / 6.6; 3.9, 7 | 2.4 / 2.4; 3.1, 7 |
| 4,000 | 7.9 / 12.4; 362, 305 | 4.5 / 6.6; 14.1, 25 | 2.4 / 2.4; 11.2, 25 |

Unpaced, 4,000 validators with a block every 5 s took 2.3 / 2.5 s, but at 173 Mbit/s and 224 connections, with three view
changes. No paced run had a view change or a fetch. With two blocks a second the benchmark merges all waiting blocks into one proof.
Its 20 s hold five proposals, so relays show 5.2 Mbit/s there, and 4.1 in the last column. With 20% of 4,000 offline and 1%
loss, the last column becomes 4.0 / 4.6 s, and a relay whose partner is offline sends 9.2 Mbit/s.

Small memberships lose latency by this, and return to their budgets. One whose producers can afford the traffic sets
`direct_fan_out = 1`. A silent relay is also detected 8 s later than with small proofs.
