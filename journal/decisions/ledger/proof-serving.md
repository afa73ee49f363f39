# Serving balances with proofs

**Problem.** A producer served 1,843 proven balances a second beside the peak. Each proof rehashed 4,096 records and the 9,766 roots above them on the commit thread, 0.27 ms at 40 million accounts.
Each HTTP read also opened a session, waited for two confirmations, encoded and decoded two answers on the protocol thread, and formatted the certificate again on one thread.

## Roofline

At 100,000 reads a second, 8 cores less about 1.5 for the chain leave 65 µs a read.

| Part | Floor | Why |
|---|---|---|
| Proof | About 1 µs | 26 siblings, of which about 10 miss the cache |
| JSON | Under 1 µs | 3.5 KB, of which 1.7 KB are hexadecimal siblings |
| TLS | 1 µs | AES-GCM at 4 GB/s |
| Kernel | About 20 µs, measured here | `recv`, `send`, `epoll_ctl` and a wake-up for each request; on loopback `send` also runs the receiver's stack |
| Network | 2.8 Gbit/s; 1.8 without the certificate | |

So one request for each read is bound by the kernel and OpenSSL, once the proof is cheap.

## The finalized tree

| Option | Memory at 40 million | Cost for each transfer | Hashes for a proof | Verdict |
|---|---|---|---|---|
| Level 12 (before) | 0.3 MB | A copy of that level for each block | 18,000 | |
| A second tree from level 2 | 0.6 GiB | About 20 copied nodes, held until finality | 6 | Too much memory, in the tail too |
| Level 4, with the upper levels rehashed on demand | 0.15 GiB | 2 copied nodes | 31 | By calculation, one read a second at the peak would stall the commit thread for 25 ms each time |
| **Levels 4, 8, 12, and all from 16** | 0.08 GiB | About 5 copied nodes | 72, in four SIMD calls | **Chosen** |

Only the first and the last were built. `ledger_benchmark`, 40 million accounts, old and new side by side at a load average near 30:

| | Before | After |
|---|---|---|
| Proof, cold, µs | 256, 287, 286 | 6.6, 8.3, 7.3 |
| Commit, ns a transfer | 791, 855, 865 | 831, 972, 931 |
| Finalization, ns a transfer | 24, 27, 26 | 41, 47, 49 |
| State, GiB | 5.54 | 5.62 |

The commit thread pays about a tenth more, with or without reads. The state was above 5 GiB before, and stays so.

## Threads

A truly immutable view needs a third copy of the records, or copy-on-write pages that random transfers would copy almost entirely. The committer already has the finalized version of every record, so readers share it under a
lock that only the application of a block and its finalization take exclusively. Hashing, which is most of a commit, needs none. Each proof names the height that it was made for.

Nonce trees cache their hashes inside nodes that versions share, which a first draft overlooked. A group of 16 accounts with such a tree is proven on the commit thread, one at a time.

## The request

`GET /v1/accounts/ID` opens no session. The protocol thread authenticates it, waits for one confirmation, and copies the executed account. Reader threads make the proof and the body in jobs of 64, and share the
certificate's JSON. With `known_height` the body shrinks from 3,461 to 2,285 bytes.

## Statements

40% of a page was the binary search of every buffered block of the index. Each now has a Bloom filter of its accounts. What remains is the chunk of 64 transactions that is read, decoded and hashed for each entry.

## Measured on real processes

Single runs of `bench --read-rate` over HTTPS against one producer of four, with 1 or 2 million wallets and 10,000 transfers a second. The generator and other work shared the 32 cores, at a load average near 30.
So these show where the time goes, and are no capacity. Every response was verified.

| State | Load | Result |
|---|---|---|
| New tree and request path, 2 HTTP threads | 20,000 balances a second | All served, p99 13 ms |
| The same | 80,000 | 38,900 a second. Each read took 47 µs on the HTTP threads, half of it in the kernel, 12 on reader threads and at most 12 on the protocol thread. |
| 4 HTTP threads | 80,000 | 49,900 a second, with the HTTP threads half idle. The generator took about 80 µs a read, and probably limited it. |
| 2 query threads | 20,000 statuses | 6,800 a second; the rest got 429 |
| 4 query threads | The same | 9,700 a second |
| No Bloom filter, 2 query threads | 6,000 statement pages | All served, with 180 µs a page on the query threads, 72 of them in the searches |
| With it, 4 query threads | 10,000 | 9,650 a second with p50 96 ms, and 56 refusals; 150 µs a page, 22 of them in the searches |

About 70 µs a balance is just above the budget of 65, and two-thirds of it is HTTP. A status still takes a session, a queue slot and three hand-offs between threads, about 50 µs on the protocol thread. It needs the path that balances have.

## One 8-core replica

`bench/read_benchmark.py --cpus 8 --wallets 10000000 --seconds 8` on an otherwise idle machine with 32 AMD EPYC cores, beside 150,000 offered transfers a second. The commit `143dd068` and all changes of this entry ran
alternately, three times each. Cells are verified reads a second; no response failed its check.

| Offered | Before | After | p99 after, ms |
|---|---|---|---|
| 50,000 balances | 446, 428, 412; the rest got 429 | 49,558, 49,661, 49,645; all served | 86, 87, 85 |
| 100,000 balances | 466, 460, 435 | 57,298, 60,900, 60,637 | Over 4,400 |
| 10,000 statuses | 1,719, 1,705, 1,864 | 9,510, 9,764, 9,758 | None: 2 to 4% got 429 |
| 4,000 statement pages | 2,842, 3,181, 3,404 | 3,982, 3,987, 3,994; all served | 70, 71, 72 |

The figures before are those of an overload, and below that version's capacity. At 60,000 balances the four HTTP threads were busy all the time, while proofs and bodies took about 15 µs a read.
100,000 is missed; the next gain must come from the cost of an HTTP request, or from several accounts in one.

The effect on writes was not measured. The holders, the prover and both generators saturated the other 24 cores: the p99 of transfers was 0.7 to 1.5 s without reads, and 1.6 to 6.8 s with them, in both versions.
That needs the generator on another machine.
