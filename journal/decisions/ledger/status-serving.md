# Serving the statuses of single payments

## Problem

An 8-core replica served 60,000 balances a second, but refused statuses from about 9,600 on ([proof-serving](proof-serving.md)). A status took a session, one of 1,024 queue slots,
a job of its own on the commit thread, and a single thread for its JSON. Only a few ran at a time, and each waited behind the commit of a block.

## Options

| Option | Result |
|---|---|
| Only move the id proof to the query threads | Not built. It keeps the session and the queue, which caused the refusals. |
| Prove ids under the committer's read lock | Not built. A read of a page would then delay a finalization. |
| Prove the account under that lock, and the id from the immutable trie without it | Chosen |

## Design

`StatusReader` shares the confirmation and the batching of balances (`BatchingReader`), so it has the same freshness. The protocol thread classifies the id, after a reader thread
has loaded an uncached page. A reader thread then makes the proofs, reads the receipt and formats the response. Statuses have their own threads, because they may wait for the disk.

- The root of the trie must have the hash in the account's proof.
- The proof may be of a later height than the classification. It is used only if it shows the same last attempt, and no attempt was pending.
- An unreadable page gives `not_ready` on either thread.

The read is declined, and repeated through a session, if one of the first two conditions fails, the account's group has a nonce tree, an import has a record for the key, or the receipt
is not readable from the local index and blocks. Tokens with a query quota, `POST /v1/payments/status` and the binary protocol always use sessions.

## Result

`bench/read_benchmark.py --wallets 200000 --rate 2000 --seconds 4 balance:0 status:6000 status:30000`, alternately with `5701f08c`, three times each. **The machine was overloaded** (a load average of 80 to 90 on
32 cores), so the CPU times mean more than the rates. They include the TLS handshakes, and exclude the load without reads. The keys are unused, so no receipt was read. No response failed its check.

| Offered | Measure | Before | After |
|---|---|---|---|
| 6,000/s | The replica's CPU for a status, µs | 160, 162, 169 | 116, 116, 113 |
| | Of that on the protocol thread | 44, 44, 44 | 22, 24, 22 |
| 30,000/s | Served of 90,000; the others got 429 | 11,441, 17,130, 7,338 | All, in each run |
| | Verified a second | 1,904, 3,424, 1,464 | 15,946, 20,066, 17,338 |
| | The replica's CPU for a status, µs | | 95, 82, 83 |
| | Of that on the protocol thread | | 14, 11, 11 |

Half of the remaining time is on the HTTP threads, as for balances. 100,000 a second on 8 cores needs at most 65 µs.
