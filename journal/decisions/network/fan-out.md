# Fan-out

> Later: [Provisional votes](vote-latency.md), [hubs](vote-hubs.md) and the [overlap](../consensus/overlap.md) met the latency goal with relays.

## Problem

Each proposal must reach 4,000 validators, and their votes must return, about ten times a second. Sent directly, that takes
250 connections per producer at the least, against a budget of 64 connections and 20 Mbit/s.

## First measurement

Measured with the real validator and producer code in the simulator, using the cluster of `tests/validator` and a driver
that is not committed. Set-up: 16 producers 20 ms apart, 10% of validators with an address, round trips of 40 to 120 ms,
jobs of 1 to 3 ms (producers 2 to 4), profile `reference`, and one proven block every 50 ms for 3 s. Links have no bandwidth
limit, traffic is payload without TLS or TCP, and CPU is not modelled beyond the job times. One run each, before proposals
were [spaced](../consensus/consensus.md). Latency runs from a proof being ready to finality at a producer that does not lead.

| Validators | Mode | Median ms | Worst of 60 | Busiest producer: Mbit/s, links | Relay up, Mbit/s | Validator, Mbit/s | Votes/s |
|---|---|---|---|---|---|---|---|
| 200 | Relays | 450 | 530 | 0.63, 2 | 5.11 | 0.56 | 10.6 |
| 1,000 | Relays | 470 | 565 | 2.20, 7 | 4.98 | 0.54 | 10.0 |
| 4,000 | Relays | 450 | 545 | 9.03, 25 | 6.08 | 0.65 | 10.3 |
| 1,000 | Relays, 20% offline | 565 | 690 | 1.93, 7 | 4.51 | 0.47 | 6.5 |
| 1,000 | Direct | 310 | 340 | 60.2, 140 | | 0.86 | 16.0 |

Direct links save 160 ms at the median, but exceed the producer's budget threefold at a quarter of the full size. So relays
are the default, and `direct_fan_out` is the switch.

An earlier Monte Carlo model predicted 3.7 Mbit/s for a relay. That was too low. At 4,000 validators a relay misses
its budget of 5 Mbit/s, and a validator its budget of 0.6. The test's custody certificates have all 16 signatures where 8 suffice, which adds 544 bytes to a proposal, but TLS
and TCP will add more.

## The benchmark

All numbers from here to "Overlapping aggregates" come from `bench/fan_out_benchmark`;
[docs/data/fan-out.csv](../../../docs/data/fan-out.csv) has each run and its arguments. It adds what the first driver lacked: one
10 Mbit/s uplink for all of a validator's connections, 1 Gbit/s for a producer, TLS and TCP overhead, the
[measured signature costs](../consensus/validator-cost.md), and eight attestations. A lost packet delays its connection by two round
trips; congestion windows and bounded send queues are not modelled. Each figure is one seed and 100 blocks, so "worst" is the
CSV's p99. The leader's verification changed twice during the series (column `leader_verifies`); each comparison below is
within one version, except where it says so.

## Fewer bytes

1,000 validators, relays only:

| Change | Median / worst, ms | Relay up, Mbit/s | Validator down |
|---|---|---|---|
| Neither | 517 / 601 | 4.37 | 0.45 |
| Producers hold a certificate that the next proposal carries | 517 / 606 | 4.00 | 0.41 |
| Each relay pushes to half of its group | 497 / 549 | 2.26 | 0.24 |
| Both (default) | 498 / 554 | 2.27 | 0.24 |
| 20% offline and 1% loss, both relays push | 617 / 705 | 2.85 | 0.30 |
| 20% offline and 1% loss, default | 614 / 704 | 1.89 | 0.21 |

At 4,000 validators the two changes take a relay from 4.9 to 2.5 Mbit/s, a validator from 0.51 to 0.26, and latency from
542 / 632 to 513 / 592.

- I expected the standby relay to cost latency, because a member no longer gets the faster of two paths. It gains 20 ms:
  19 copies of 3 KB occupy a home uplink for about 50 ms, and nine for half of that.
- Its price is a primary that goes silent without closing its link: two proposals arrive 78 ms and a round trip late before
  the roles swap. A faulty primary can also delay every proposal by just under 78 ms. `redundant_push` is the switch.
- Two existing view-change tests failed when the standby applied to four validators attached to producers. Bandwidth is
  not scarce there, so small clusters without relays keep both pushes.
- Holding certificates gains 8% with redundant pushes and nothing in the default run, where each certificate happened to
  trigger a proposal at once. It stays because it costs no latency, and pacing decides which case applies.
- Compact encodings were not built. By count, parent and membership hashes, the tip, the custody key and empty challenge
  roots are about 270 of 3,005 bytes, and a bitmap with two-thirds of its bits set at random compresses by 8%. That would
  be a second format of signed data for a tenth of a budget that is now half used.

## Direct, relays and hybrid

Median / worst in ms; then the busiest producer's Mbit/s and connections. The budget is 20 Mbit/s and 64 connections.

| 1 KiB proofs | Direct | Relays | Hybrid, 32 spare connections |
|---|---|---|---|
| 250 | 283 / 319; 8.3, 42 | 558 / 630; 0.4, 2 | 315 / 359; 5.3, 17 |
| 1,000 | 323 / 370; 24.4, 140 | 498 / 554; 1.6, 7 | 407 / 457; 10.5, 39 |
| 4,000 | 372 / 419; 87.6, 500 | 513 / 592; 6.4, 25 | 489 / 555; 15.0, 57 |

(At 1,000 the hybrid ran on a later version than the other two.) Direct links are fastest and break the budget from 1,000
validators. The hybrid is the default: it is the fastest mode within the budget at 1,000 and 4,000, and close to direct at
250. With 12 spare connections, 4,000 validators give 501 / 571.

No node knows round trips, so validators select themselves by being absent from certificates. The first hybrid run at 4,000
was far slower than relays, 713 / 819: the leader verified every growing aggregate and 624 single votes on one thread.
Skipping superseded aggregates within a batch gave the figures above. Real processes showed the same bottleneck at the same
time, and the leader's claim set, which selects before it verifies, replaced that change: 492 / 556, and 516 / 581 for relays.

| 256 KiB proofs, two blocks a second | Direct | Relays | Hybrid |
|---|---|---|---|
| 250 | 328 / 332; 97, 42 | 350 / 353; 93, 22 | 352 / 354; 110, 25 |
| 1,000 | 390 / 395; 309, 140 | 511 / 693; 348, 80 | 506 / 674; 385, 88 |
| 4,000 | 6,440 / 9,130; 1,551, 756 | 9,192 / 13,692; 404, 267 | 7,936 / 12,436; 362, 305 |

These runs have 20 blocks and `progress_timeout_ms = 30000`; rates are offered load, and can exceed the link. Relays do not
cure this case. One proposal to nine members takes a home uplink 2 s, heartbeats queue behind it, and validators fall back to
the producers, so all three modes end up nearly direct. At 4,000 that swamps the producers' links: finality continues but
takes 6 to 14 s, with view changes (20 in direct mode, 2 otherwise). Large proofs need relays with fast uplinks, or
erasure-coded proposals that use every member's uplink. Neither was built; [pacing](vote-latency.md#large-proofs) cured it later.

## Pacing and proofs

1,000 validators, relays only:

| | Median / worst, ms | Votes/s | Signature CPU, validator / relay | Mbit/s, validator / relay |
|---|---|---|---|---|
| Two proposals in flight, one proof each (default) | 498 / 554 | 9.2 | 2.1% / 9.3% | 0.24 / 2.27 |
| `open_proposal_count_max = 1` | 546 / 652 | 4.6 | 1.1% / 4.7% | 0.14 / 1.35 |
| One proof per block | 527 / 580 | 8.9 | 2.1% / 9.0% | 0.32 / 3.02 |
| `vote_flush_interval_ms = 10` | 488 / 550 | 9.4 | 2.2% / 12.3% | 0.24 / 2.36 |

Overlap buys 100 ms at the tail for twice the CPU, which is within the budget. A proof per block costs 29 ms on the relays'
uplinks. The benchmark does not charge the merge that it avoids, 2 ms per child in the profile `reference`, so merging wins
there. Producers already leave proofs unmerged when the profile makes merging slow, so this has no setting. The shorter flush
gains too little for a third more relay CPU.

At 4,000 validators with the hybrid, one open proposal gives 541 / 646 against 492 / 556. With about 300 ms before the proof
is ready, the default is near 860 ms end to end: within 1 s, but above the goal of 750 ms. Of the modes measured, only direct
links would reach it.

## 16,000 validators

One run with the defaults and 40 blocks took 6 minutes and about 12 GB: 621 / 703 ms, without a view change. Validators (0.32 Mbit/s) and
relays (3.2) stay within their budgets. A producer does not: its 100 relays and 32 spare connections take 41 Mbit/s. That size
needs larger groups, more producers or a second level of relays.

## Overlapping aggregates

Two aggregates that share a signer cannot be added, and a group's two relays usually share most of theirs.

| Option | Verdict |
|---|---|
| Each member votes through one relay | Disjoint, but a dead relay costs a timeout |
| Certificates with signer multiplicities | Every client would need a larger format |
| Keep the best aggregate, and fill gaps with single signatures | Chosen |

A member needs to know that it was left out. Resending after a timeout would make all 4,000 do so, and then dial the
producers, whenever the leader lacks a quorum for any reason. So the leader signs a tally of the counted validators once a
ballot is 300 ms old, and only the missing ones act.

## Verification

This is now the second of [two paths](vote-latency.md). Checking each vote costs a relay 20 pairing checks a round. One check of the sum is enough to detect a bad vote, but two
colluding senders can add opposite errors. The sum then passes, and the honest forwarder is blamed when the leader uses
only one of the two parts. Random weights prevent that, as in
[fast verification of multiple BLS signatures](https://ethresear.ch/t/fast-verification-of-multiple-bls-signatures/5407).
The weights here have only 8 random bits, because they serve blame and not safety: the leader verifies the unweighted
certificate before it uses it, and a false blame costs one forwarder 10 s.

Proposals are forwarded after the Ed25519 check of the leader's signature alone. Verifying the justify and the proof first
would add a pairing check to each of the two hops of each round. The signature covers every byte, so a relay cannot damage a
proposal, and an invalid one is evidence against the leader.

## Fallback

Upstreams that drop votes still deliver heartbeats, so a validator cannot see them recover, and a brief overload looks like
an attack. A fixed hold of five minutes was the first choice; it would keep every validator on three upstreams after one
stall. The hold starts at 20 s instead, and quadruples each time that dropping the fallback fails.

If all relays are faulty, a quorum needs about 170 direct links per producer. A cap of 64 would halt the chain there, so the
cap on fallback links is 256, with a limited admission rate.
