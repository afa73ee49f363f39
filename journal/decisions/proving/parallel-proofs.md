# Several threads on one proof

2027-01-09.

## Problem

Under `stark`, a transfer was final after [167 s](tail-limit.md#result). A segment took 53 s and each merge 20 s, because each ran on one
thread. Real provers use a whole machine for one proof.

## The profile `whir`

The README of [leanMultisig](https://github.com/leanEthereum/leanMultisig), a prover built on WHIR, reports 775 hash-based signatures a second
on an M4 Max, and 0.77 s to merge two proofs into one of 223 KiB. I assume 16 cores, and charge all of them for the whole time. So the
costs include the losses of that parallelism, and the stand-in divides them evenly.

| Cost | Derivation |
|---|---|
| 21.4 ms a transfer | 16 s / 775 for its signature, and an assumed 0.8 ms for about 50 hashes |
| 6.16 s a merged child | 16 × 0.77 s / 2 |
| 10 ms to verify | Assumed, as for `stark` |

Transfers have Ed25519 signatures, whose cost in such a prover I do not know. The 775 signatures are at a code rate with larger proofs
than the merge's; at the merge's rate the README has 650.

## Options

| Option | Verdict |
|---|---|
| A field of the profile | It would change the encoding of the genesis, for something that no verifier sees |
| A setting of the prover | Producers would need it for their estimates, and the default would stay slow |
| Shorter segments on single threads | They leave the 20 s of each merge, and [add merges](prover-jobs.md#slow-merges) |
| Derived: up to 16 threads share a proof if a merged child costs 1 s or more | Chosen. Existing `stark` chains gain too, and `dev` and `reference` do not change. |

Producers estimate with the width of the median connected prover's slots, so a few lying provers cannot move it.

## Result

```sh
proofledger-proving-benchmark --profile whir --provers 320 --prover-threads 16 --scale 256 --segment-size 4096 \
  --warm-up-ms 30000 --duration-ms 60000 --seed 31
```

Each cell is the p99 from ordering to finality at 150,000 transfers a second, without relays. Waiting for a block adds up to 0.44 s.
Each row includes the rows above it. Only the last row has seeds that I had not looked at before.

| Change | `whir`, 320 provers | `whir`, 512 provers | `stark`, 160 provers |
|---|---|---|---|
| Shared proofs; seed 1, 20 s | 20.0 s | 37.2 s | |
| A job merges one wave of its prover's slots; seed 1, 20 s | 13.1 s | 10.5 s | |
| The same; seeds 21 to 23, 60 s | 15.1, 15.3, 14.7 s | 11.6, 11.6, 11.5 s | 10.3 s (seed 21) |
| Slow merges stay on owned provers, and [small delays cause no probes](small-delays.md); seeds 31 to 33 | **13.3, 12.7, 12.7 s** | **11.5, 11.8, 11.0 s** | **6.9, 6.9, 6.7 s** |

I did not measure the two changes of the last row apart. Provers were 72%, 47% and 91% busy, and at most 1.5% of their work was repeated.
The floor for `whir` is about 7 s: 3.1 s for the shortest segment, and five levels of 0.77 s for the 29 segments of a block.

I expected more provers to be faster at once. With 512, one lessee took a whole block, and sent its 29 proofs as one job to a prover with one
slot. Later, merges that avoided a "congested" link went to provers of other producers, whose own jobs then seemed slow.

## Limits

- The simulator's merges take no core from a segment that runs beside them, which flatters the run at 91%. No real host ran these profiles at peak.
- A validator receives 8 to 10 Mbit/s in these runs. With `--relays`, the leader paces proofs to keep that under 0.6 Mbit/s. At the third row, `whir` on 320 provers
  then had a p99 of 59 s and finalized 112,000 a second. The pacing, and the eight unmerged proofs that wait for it, remain.
- A block that is not full is still cut only once in the CPU time of a merged child, so a light load waits up to 6 s for its block.

## Later: one proof in each extension

2027-01-10. The relays need 3.9 s for a proof of `whir`, and a validator's budget allows one in 3.1 s, so the pacing stays. The 59 s came from what waited for it: an
extension had four proofs, and so a pause of 16 s, and the next eight proofs were never merged. Now an extension has one proof, and all waiting proofs are merged in pairs, at 0.77 s a level.
By calculation, a running total that absorbs all finished proofs at once would take 3.3 s a step, because a merge costs time for each child.

With the command above and `--relays`, seeds 51 to 53 gave a p99 of 17.3, 17.6 and 18.8 s, at 0.50 Mbit/s for a validator. Seed 1, which I ran first, gave 17.0 s. I did not repeat the earlier run.
That benchmark charges nothing for the proof's transfer, which would add about 0.15 s through aggregators and 1.9 s through relays.
