# Ingress: receipts without races, and fair limits

> Later: Most duplicates now [skip the signature check](../clients/access-control.md#the-flood), and [admission](admission.md) adds fairness among senders.

## Problem

A producer must answer every submitted transaction, at 150,000 a second, on a protocol thread that also executes blocks.
Every producer sees every block, so it looks up 150,000 keys a second among its subscriptions even if it admitted a
sixteenth of them. After a leader fails, clients resubmit about a second of traffic at once.

Measurements: a throwaway harness around `ClientService` with a real executor, one million accounts, 200 blocks of 7,520
transfers (half from one sender, the rest uniform), finality 15 blocks behind, signatures stubbed and no sockets. One thread
of an AMD EPYC virtual machine at a load average of 18 to 31, wall time, three runs.

## The subscription table

| Probe, half of them hits | 150,000 entries, ns | 2 million entries, ns |
|---|---|---|
| `std::map`, which would also answer cancelled ranges | 571, 558, 464 | 2,373, 1,220, 1,812 |
| **Flat hash table with seeded XXH3, in 64 shards** | 124, 88, 76 | 286, 136, 292 |

With a proving backlog, the ordered map would take a quarter of the protocol thread. The hash table cannot answer a
cancelled range, but most subscriptions do not need that: a transaction in the lane reappears in a block, skipped, and is
looked up then. Only resubmissions of a pending nonce never reappear, so only those are also kept in an ordered set.

A queue of deadlines was rejected by calculation: it keeps an entry for the whole 120 s timeout, 430 MB at peak. One shard
is scanned every 100 ms instead, which takes 53-70 µs at 150,000 entries and 1.1-1.7 ms at 2 million.

| Protocol thread, ns | This producer admits everything | It admits a sixteenth |
|---|---|---|
| Per admitted transfer | 1,565, 698, 729 | 1,291, 893, 866 |
| Per transfer in a final block | 774, 365, 347 | 66, 52, 50 |
| Per resubmission of a final nonce | 893, 422, 439 | 796, 416, 433 |

At 150,000 a second that is 16-35% of a core if one producer admits everything, and about 2% if sixteen share it.
A resubmission also takes 2.3-7.8 µs on other threads (in-memory index, cached blocks), against 81 µs for its signature,
so skipping that check for used nonces is the only large saving left. It was not taken: a forged transaction should get
`signature_invalid` whatever its nonce.

## Between finality and the index

The index is written off the critical path, so a nonce can be final and not yet indexed.

| Option | Why not |
|---|---|
| Ask the index, and treat a miss as unknown | Reports a paid transfer as unknown |
| Keep a second key map of final, unindexed blocks | An insertion for every transfer, to serve the rare resubmission |
| **Ask the executor whether the nonce is used, and the index only where** | |

A batch of look-ups waits until the index has processed the blocks that were final when the batch started, at most 500 ms.
A miss after that is `index_lagging`. An unused nonce is answered from the executor without any I/O.

A skip in a final block is not passed on as it is. A transaction can be skipped as expired in one block while a later,
already executed block consumes its nonce; the client then gets that receipt instead of `expired`.

## Sharing capacity

A fixed limit per client either wastes the capacity when one gateway sends everything, or lets a few clients fill it. Here
a client may hold no more than remains free, which needs no setting and no count of clients. The price is that a lone client
gets half, so the capacities are twice what one client needs.

A full send queue could have ended the link at once. But one certificate can finalize dozens of blocks, and a disconnection
turns that burst of receipts into a burst of resubmissions, so up to 128 MiB wait in memory first.

## Small hashes

`hash_bytes` calls BLAKE3's compression function directly for inputs of at most one chunk. The guess was that the hasher's
set-up dominates a 64-byte hash. It does not: a dependent chain takes 139-161 ns against 175-205 ns, because one compression
is bound by its latency. The multi-buffer path takes 10-11 ns, so multiproofs are verified a level at a time. (A first
reading of 140 ns for that path had an allocation inside the timed region, after millions of nodes had been freed.)
