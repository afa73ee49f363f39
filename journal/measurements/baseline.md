# Baseline

The baseline is commit `fee517678dc4`, of 2027-01-07: the first on which every cluster test of the main job passed.
Later versions are measured against it. It still had a few clang-tidy findings.

## One machine

`bench/local_benchmark.py --rate 45000 --seconds 60` on 32 otherwise idle AMD EPYC cores: 4 producers, 4 provers, 64
validator processes, 1 million wallets, profile `dev`, loopback, load generator included. Every audit passed.

| Run | Finalized/s | p50 ms | p99 ms | Worst 10 s p99 ms | CPU µs per transfer: load, producers, provers, validators |
|---|---|---|---|---|---|
| 1 | 44,893 | 184 | 232 | 243 | 46, 148, 108, 141 |
| 2 | 44,885 | 183 | 214 | 219 | 44, 142, 107, 138 |
| 3 | 44,883 | 182 | 211 | 213 | 43, 139, 107, 136 |

The prover figure is read from `/proc`. The profile prescribes 100 µs for each transfer and about 2 µs for merges; the rest
is TLS and decoding. Peak memory was 314 MiB for a producer, 15 MiB for a prover and 13 MiB for a validator.

## Other sizes

These ran on commits of the same hour, shortly before it.

| Commit | Set-up | Result |
|---|---|---|
| `5594c4f` | One busy machine, 40 million wallets, 32 validators, 20,000/s for 15 s | p99 410 ms; 5.2 GiB peak for a producer; audit passed |
| `224efa8` | Nine 4-core machines: 4 producers, 4 provers on two, 32 validators on two, one load host; 1 million wallets; 20,000/s for 30 s | p99 202 ms; audit passed |
| `224efa8` | The same, with power lost on all eight node machines for 2 s under load | Finality gap 4.6 s; all 700,000 transfers finalized; audit passed |

## What the power loss showed

The producers came back with no final header at all, because the header store was synced only every 1,024 blocks. The
chain recovered, since the validators' locks named block 783 and the producers recomputed the headers from the block log.
But those blocks counted as unfinalized tail until then. At peak load, 1,024 blocks are 7.7 million transfers, more than
the tail's limit, and every producer would have stopped short of the view's base for good. A simulation with a small limit
reproduced the deadlock. Certified blocks are now exempt from the limit, and headers are also synced every 250,000
transactions. The random simulations had missed it because their load never came near one tail.
