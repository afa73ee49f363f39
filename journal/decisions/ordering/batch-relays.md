# One copy of a batch for each site

2027-01-10.

## Problem

A producer sent each batch to every holder. With 16 holders in four sites, a transfer of 107 bytes crossed between sites twelve times: 6.2 Gbit/s at 600,000 a second, calculated.
Three crossings, 1.5 Gbit/s, are the floor.

## Options

| Option | Verdict |
|---|---|
| A relay in every other site, the leader's included | Not built: 3 crossings. The extra hop would delay every transfer's ordering, and a faulty relay could censor a lane until somebody noticed. |
| **The same, but the leader gets its own copy** | 3.75 crossings. A follower needs a batch only with its manifest, which also takes two hops, so the relay costs no time. |
| Erasure-coded pieces to all holders of a site | Not built. Three of four pieces take 4.0 crossings, and every holder would decode. |

A faulty relay makes its recipients fetch. To end that, the producer could replace suspected relays, but a relay that drops only batches answers every probe. So the holder
that had to fetch asks the lane's producer for direct copies, for 30 s. Nobody has to be blamed, and a lie costs what every batch cost before. Producers also skip relays that are silent, draining or delayed.

A relayed copy counts against the relay's share of the pool, since it could otherwise fill another lane's share with old batches. A relay passes on only new batches
that come from their own producer, and only within its failure domain.

## Results

`BatchRelayTest`: 16 simulated producers, 400 transfers a second, every batch relayed, one seed.

| Sites, fault | Crossings of a batch | p50 / p99 / slowest, ms |
|---|---|---|
| Regional, direct | 12 | 551 / 621 / 636 |
| Regional, relayed | 3.76 | 551 / 624 / 649 |
| Global, direct | 12 | 1,343 / 1,601 / 1,754 |
| Global, relayed | 3.75 | 1,342 / 1,607 / 1,726 |
| Regional, a relay drops every batch | 4.31 | 552 / 623 / 647 |
| Regional, a relay loses power | 3.98 | 538 / 616 / 869 |

No holder fetched later than a second after a fault. At 600,000 a second, 3.75 crossings are 1.9 Gbit/s, calculated. The total that a producer sends is unchanged, and a relay packs each batch once more.

## The threshold

By default only batches of 128 transactions are relayed, which 16 lanes reach from about 200,000 to 400,000 transfers a second. The simulator has no stalls, and on hosts that do, a second hop is a second chance to be
late. I have not measured that on real hosts, so the peak of 150,000 a second keeps its direct copies, and its 1.5 Gbit/s. `relayed_batch_size_min = 1` relays all.

## Slow relays

On real hosts at 600,000 a second, ordering took 79 ms with a p99 of 266 with relays, and 62 and 125 without. Those were single runs, and the first had more steal time.
A block has batches of all lanes, so it waits for the slowest relay. A producer skipped a relay only while its last probe was late, and a host that stalls answers most probes in time.
One late probe now excludes it for 30 s. If that leaves no relay in a site, the copies are direct. `HolderThatStallsRepeatedlyIsNoRelay` has 4.05 crossings for each batch.
