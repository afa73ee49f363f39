# Payday for 50,000 apps

**Question.** Do connected apps get only right answers while a replica and the leader are killed, and how long do credits and reconnections take?
The goals for one 8-core node with 50,000 TLS connections are 50 ms from a block's release to its subscribers, and 15 s until all have reconnected.

**Set-up.** `bench/payday.py`, three runs with the programs of `eaaad5c4`, on one otherwise idle virtual machine of 32 AMD EPYC cores (AVX2). It ran 4 producers, 2 provers,
2 aggregators and 4 validator processes, with the profile `dev`, no emulated delay, and 2,000 other transfers a second.
**A process could hold 20,000 descriptors, which gives a node 16,924 HTTP connections. So the apps used 6 replicas and 16 client processes, and one node with 50,000 remains unmeasured.**

## Result

Each run verified 350,000 events, 150,000 balance proofs and 100,000 receipts, and compared them with the ledger. None was wrong, stale, missing or repeated. Each key paid once, and the audits passed.
A replica had at most 344 MiB before the kills, with about 8,300 subscriptions.

| Phase | Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Connect, with full handshakes | Until the last first event, s | 11.6 | 10.3 | 8.5 |
| Payout of 50,000 rows at once | Credit's delay, p50 / p99 ms | 189 / 362 | 191 / 391 | 131 / 309 |
| All read together | Until the last proof, s | 9.5 | 8.2 | 7.7 |
| All reconnect together | Until the last first event, s | 9.7 | 7.2 | 7.4 |
| Payout at 5,000 rows a second | Credit's delay, p50 / p99 ms | 14 / 77 | 13 / 66 | 13 / 107 |
| Spending at 5,000 a second | Credit's delay, p50 / p99 ms | 38 / 160 | 26 / 102 | 20 / 58 |
| | Payment, p50 / p99 ms | 247 / 773 | 182 / 425 | 153 / 261 |
| Paced payout and reads, with both kills | Credit's delay, p99 / max ms | 792 / 4,497 | 583 / 4,425 | 287 / 2,301 |
| Reconnecting and spending, with both kills | Until the last first event, s | 19.2 | 16.9 | 16.6 |
| | Payment, p99 s | 15.6 | 13.4 | 12.6 |

**The credit's p99 misses 50 ms in every phase.** Reconnecting meets 15 s, but not together with spending and the kills.

The client processes used 10 to 14 cores in the phases with handshakes, about 2 ms for each, and the time in their queues counts. Those figures therefore bound the replicas' share from above.
The release time comes from polling each producer's `finalized_height` every 2 ms, so a delay can be a few milliseconds too low. The apps verify after the last phase, so no latency includes that.

## Reads against the number of replicas

`bench/read_benchmark.py --replicas N --cpus 1 --wallets 1000000 --rate 2000`, on the same type of machine. Each replica has one core, and the thread counts for eight. The runs are short and include the handshakes.

| Offered to each replica | Verified balances/s, 1 replica | 2 | 4 |
|---|---|---|---|
| 20,000/s for 5 s, one run | 19,700 | 37,800 | 61,500 |
| 45,000/s for 3 s, three runs | 17,200 to 18,300 | 25,100 to 32,300 | 40,100 to 49,200 |

Four replicas gave 3.1 times the rate of one, and less in overload, where up to 40% of the reads had not finished at the end. The goal is 3.6. Handshakes took a larger share with more replicas; the cause was not traced.

## What failed

- **One event loop for thousands of handshakes.** The first full run ended with a replica down and no report, probably by the timeout of a phase with kills. With 8,000 apps on one surviving replica, such a phase took 49 s, and the run had 46,000 resets.
  The replica held 2,115 connections, its limit of unauthenticated ones, while the client processes were saturated. A real app has its own CPU, so a process now runs 128 handshakes at a time.
  Whether real apps on slow links meet that limit is untested.
- **Node.js offered P-384 first**, which doubled the clients' CPU for a connection. They now offer X25519, as browsers do.
