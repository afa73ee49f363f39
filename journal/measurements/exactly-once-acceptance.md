# Paying each key once through kills, an erased disk and a restore

The tests of [payment ids](../../docs/use/payment-ids.md) each have one client and one fault. `bench/exactly_once.py` combines them on real processes.
Eight SDK workers get each job twice from a queue, and two copies of a payout have their own results files. All pay from one treasury, beside `bench`.

## What it checks

A look-up by key would ask the id store about itself, so the script uses none. Each payment has its key as its reference, and the script compares:

- the treasury's statement with the obligations, as multisets of reference, recipient and amount;
- `export balances`, which replays the blocks, with the expected balances;
- each acknowledged height, and each row of both results files, with the statement.

After the restore it delivers again only the jobs that are unacknowledged, or were acknowledged above `lock_height`. Delivering all would hide a lost
payment below that height. A run fails as inconclusive if a fault follows the last payment, or if the restore loses no acknowledgement.
Token quotas slow the payouts, which would otherwise end before the backups do.

## Result

One run, with the programs of commit `8b556507`, on a 32-core virtual machine whose other jobs kept the load average between 52 and 75:

```sh
bench/exactly_once.py --validators 8 --provers 2 --set producer.snapshot_interval_transactions=150000 --set producer.id_buffer_mib=0
```

That is 1,000,000 rows in each copy, 20,000 jobs, five producers, and `bench` at 2,000 transfers/s with UUIDv7 keys. The settings put the ids in pages on disk.

| Share of the total paid | Fault |
|---|---|
| Throughout | SIGKILL for a worker every 2 s; 70 died of it |
| 6% | SIGKILL for the leader |
| 16% | A producer is killed, and restarts with an empty disk |
| 26% | SIGKILL for one payout, which is repeated |
| 31% | Backups of the running producers |
| 66% | SIGKILL for all producers and validators, whose disks are erased; restore, and recovery with `witnesses_missing` |
| 81% | SIGKILL for the leader |

All 1,020,000 keys were paid exactly once after 126 s. No balance, acknowledgement or result row was wrong, and the audit passed.
Of 47,440 acknowledgements, 7,504 were above `lock_height`. Both payouts and seven workers stopped with `chain_mismatch`, and continued when they were started again.
The run of `bench` that spanned the restore failed, and the script does not check the payments of `bench`.
