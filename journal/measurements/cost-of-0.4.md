# What the fixes of 0.4 cost

`ca8430d7` (0.3.0) and `ca3f1af8` alternated three times on an otherwise idle virtual machine with 32 AMD EPYC cores. Later commits change only clients' checks, `download` and messages.
Each load ran for 12 s on a new cluster. All 24 audits passed, and no transfer was unresolved.

```sh
bench/key_benchmark.py --cluster DIR --keys KEYS --rate RATE --seconds 12 \
  --producers 4 --provers 4 --validators 8 --wallets 2000000 --set proof_profile.transfer_cpu_us=1
```

Each cell has the three runs in their order. The host withheld CPU time in both third runs: 110 s from 0.3.0 and 49 s from 0.4, against at most 12 s in the others.

| Load | Version | p99, ms | Producers' CPU for a transfer, µs |
|---|---|---|---|
| Nonces, 1,000/s | 0.3.0 | 121, 121, 121 | 1,507, 1,450, 1,340 |
| | 0.4 | 121, 121, 122 | 1,493, 1,475, 1,537 |
| Treasury keys, 150,000/s | 0.3.0 | 155, 153, 150 | 45.0, 42.6, 41.2 |
| | 0.4 | 158, 151, 154 | 49.2, 45.0, 46.8 |
| Random keys, 50,000/s | 0.3.0 | 137, 137, 139 | 125, 122, 126 |
| | 0.4 | 142, 136, 138 | 128, 119, 126 |
| Random keys, 150,000/s | 0.3.0 | 2,384, 2,163, 9,863 | 107, 106, 114 |
| | 0.4 | 381, 339, 2,269 | 100, 91, 74 |

| | 0.3.0 | 0.4 |
|---|---|---|
| Random keys at 150,000/s: finalized a second | 130,600, 133,900, 86,900 | 147,800, 147,800, 134,800 |
| Their `overloaded` refusals; the other loads had none | 107,677, 65,604, 269,377 | 0, 0, 197,998 |
| A payout of 20,000 rows, ms | 624, 577, 587 | 632, 637, 659 |

- The median p99 of the three loads that both versions hold differs by 1 ms at most.
- **Treasury keys cost the producers about 10% more CPU time, and the payout takes about 8% longer**, by the medians. The causes were not traced.
- Random keys at the peak have a sixth of the p99, but 0.4 also overloaded on the slowed host. Twelve seconds do not show [whether the rate lasts](peak-with-random-keys.md).

Costs that these loads do not show, each measured on a busy machine:

| Operation | Cost |
|---|---|
| A payout whose `--id` has a column of dates | [Three times the look-ups](../bugs/payouts/serial-date-paid-again.md) for unpaid rows |
| A whole statement from one endpoint | 2 to 6 times as long, for [its check](../decisions/clients/used-keys-prove-own-entries.md) |
| The SDK's statuses of old nonces of 990 senders, with one URL and 50 ms of latency | 11 s instead of 0.4 s |
