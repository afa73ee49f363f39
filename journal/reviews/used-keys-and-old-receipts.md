# Test of the checks of used keys, old receipts and due times

**By** a model tester who wrote none of `34a21916` to `4dd4e31a`. It looked for refusals of honest producers, on real processes. It repeated each refused read with the SDK of 0.3.0 or the programs from before the change.

## What held

| Test | Result |
|---|---|
| 231 wallets of 47 clusters, each from block 1: the SDK's stream and statement with one URL and with all, and `wallet statement` and a webhook with one endpoint | Of 1,384 reads, 34 were refused, for pruned or lost blocks. The earlier clients failed on each too. All other entry counts agreed. |
| Their histories | All 27 kinds that have an outcome; failed, aborted and cancelled keys; imports, deals, expiries, hot keys, nonce trees, wide cancellations, restores, hand-overs, and the stored chains of earlier versions |
| Six following streams, five from before their wallet's opening, and 46 statements, during 204 payments | No refusal, and no missing entry |
| The statuses of 5,146 old nonces of three nonce trees, through one URL | All final |
| A repeated key and nonce in C++, with one producer paused or killed | 0.1 s, as before |

## Findings

| Finding | State |
|---|---|
| The statuses of 990 senders' old nonces took 62 s through one URL, instead of 0.4 s | [Reduced to 11 s](../bugs/sdk/old-nonce-senders-proved-serially.md) |
| With one URL, a scoped token on an unsalted chain of 0.1 gets `forbidden` for a stream, and also for the status of an old nonce. Both worked in 0.3.0. | Kept. If a refusal were accepted, a liar could disable both checks with it. The upgrade to 0.2.0 already requires `salt-accounts`, and without it that token reads no balance or statement. |
| With one URL, the stream of a placeholder fails with `unknown_account`. It was empty in 0.3.0. | Kept. That wallet is lost, and the stream used to hide it. |

## Costs

One run each, on three busy cores.

| Read through one endpoint | Before | After |
|---|---|---|
| SDK stream of 99,090 entries, nearly all with random keys: CPU time, and the memory of a process that ran both | 11.8 s, 188 MiB | 14.5 s, 336 MiB |
| `wallet statement` of 99,000 such entries | 0.6 s | 1.5 s |
| The same with 200 entries in 200 blocks | 0.1 s | 0.5 s |
| The same with 5,000 entries, at 125 kB/s | 7.0 s | 23.2 s |
| The same with 5,000 entries, and a quota of 100 queries a second | 0.2 s | 5.5 s |
| `getAccount` with a pending recovery, and one of two URLs down | 0.04 s | 4.6 s |

## Changed tests

| File | Verdict |
|---|---|
| `controls.test.ts` | **Weaker.** With several URLs it compared only whole days, so an SDK that overstated the due time by a minute passed. A new subtest asserts the millisecond, and failed with that error. |
| `omissions.test.ts` | As strict. The whole history is now refused, and the expected failures cover what remains. |
| `rollback.test.ts`, `declared_loss_test.cpp` | Stricter: expected failures became assertions. The C++ file was only read. |
| `completeness_check_test.cpp`, `payment_ids.py` | As strict, by reading |

Not tried: `wallet statement` with a lying endpoint, which no test covers either, and the Python package, whose stream is the webhook's.
