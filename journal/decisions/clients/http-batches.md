# Batches and the stream over HTTP

> Later: [One machine](../../measurements/one-machine.md#http-batches-and-payouts) compares the protocols on 32 idle cores.

## Problem

A batch of 15,000 is 6 MB of JSON, which must not be parsed on the protocol thread. It can exceed a client's share of the
verification queue, and a receipt for each row would repeat one certificate 15,000 times.

## Decisions

- Every route is an adapter to the binary protocol through a local session, so scope, quota and fairness have one
  implementation. Workers parse, hash, sort and format; the protocol thread only matches notices to rows.
- Submissions, batches, look-ups and bulk reads have separate workers and memory limits, so polls cannot take a
  submission's turn.
- A batch is fed in slices of what admission accepts now. Submitting it whole would refuse most rows of a batch that the
  producer can take within a second.
- Rows point into one multiproof for each block.
- The stream is a long poll, not server-sent events: the cursor is then the only state, and any HTTP client can resume it.
- A bulk status is split into queries of 1,024 keys, which bounds the protocol thread's work for each.

## Measured

Four producers, two provers, profile `dev`, pinned to 6 cores of a 32-core AMD EPYC virtual machine at a load average of
about 70. `bench --rate 80000 --seconds 3` overloads that cluster; the protocols alternate.

| Protocol | Finalized per second |
|---|---|
| Binary | 24,401, 26,447, 23,527 |
| HTTP | 25,694, 24,963, 19,330 |

Signatures and proofs limit both. At 25,000/s, p99 was 571-1,147 ms over the binary protocol and 522-647 ms over HTTP. The
ratio on a cluster that is limited by its producers is not measured.

`bench/http_api_benchmark.py` on that cluster, with 750,000 transfers stored and 3,000/s of load:

| Request | p50 ms | p99 ms |
|---|---|---|
| Receipt | 1.5 | 14.7 |
| Balance with proof | 0.7 | 10.3 |
| Statement page, busiest wallet | 3.3 | 19 |
| Stream page of 10,000 | 43 | 60 |
| Status of 15,000 scattered rows | 739 | 769 |

A balance reads no index and has nearly the same tail as a receipt, which points to the machine's load.
