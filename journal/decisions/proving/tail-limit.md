# The limit of the tail

> Later: [Shared proofs](parallel-proofs.md) shorten the time to finality.

2027-01-08.

## Problem

Under `stark` a transfer is final after about 160 s. A tail of at most 5 million therefore allowed about 30,000 transfers a second
(calculated), however many provers ran. [An earlier run](prover-jobs.md#slow-merges) at 150,000/s needed the limit raised by hand.

## Options

| Option | Verdict |
|---|---|
| A higher fixed limit | A halt under `reference` would then take six times the memory, on laptops too |
| The measured rate times the measured time to finality | A halt raises the time, and so the limit, without bound |
| The provers' nominal rate times a time that the profile gives, within a memory budget | Chosen. All producers compute it from the same statuses. |

The time is that of 64 merged children: 320 s under `stark`, twice what was measured. Under `dev` and `reference` the result is below
the minimum of 5 million up to 39,000 threads. Thread counts are capped at the highest one outside the top third, so lying producers
cannot raise the limit beyond what equally equipped honest ones would. If under a third of the producers own provers, the minimum applies.

## Memory

Four producers with 10 million wallets got 50,000 transfers a second for 60 s while all validators were paused. From the 15th second
to the 60th, resident memory grew by 1,126 to 1,157 MiB: at most 539 bytes for each committed transfer, with its subscription.
The limit assumed 576, an estimate for plain transfers in blocks of 2,500 that [proved too low](../../bugs/load/salt-tail-memory.md).

## Result

```sh
proofledger-proving-benchmark --profile stark --relays --scale 512 --segment-size 4096 --prover-threads 80 \
  --warm-up-ms 300000 --duration-ms 300000
fan_out_benchmark --proof-kib 256 --block-interval-ms 437 --seconds 45 --warm-up-seconds 10
```

| `relay_uplink_kbit_s` | Ordered/s | Proven/s | Finalized/s | Finality p50, p99 | Peak tail | Producer out, Mbit/s | Validator in | Busiest relay out |
|---|---|---|---|---|---|---|---|---|
| 4,500 (fan-out for 63 s) | 150,132 | 150,391 | 150,361 | 155, 165 s | 25.0 million | 14.2 | 0.57 | 5.27 |
| 4,200, the new default | 149,973 | 149,429 | 143,051 | 156, 167 s | 25.2 million | 13.4 | 0.54 | 4.97 |

A relay may send 5 Mbit/s, and the old default left too little for headers and votes. One proposal finalizes up to 4 million transfers, so the
finalized rate of a 300 s window varies by up to 14,000/s; the equal latencies show that the second run keeps up too. Provers were 91% busy.

Each row is one seed of two separate simulations. The first has four validators, and one transaction stands for 512; the second has no provers.
Two limits other than prover cores remain, both calculated. The default budget ends near 177,000/s. An extension holds 64 headers, which
allows 930,000/s at most.
