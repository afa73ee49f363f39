# Independent check of version 0.3

**By** a model tester that wrote none of the product's code. No person took part. Everything ran on real processes, on a machine with a load average of 50 to 110 on 32 cores,
so no duration here is a measurement. The programs were those of `12921044` at first, and then of later commits up to `dd60a6e8`; one history ran with the fix of the download.

## Promises and their evidence

The five core promises are the first rows. [The reference](../../docs/reference/promises.md) has the assumptions, and [the checker's page](../../docs/internals/history-checker.md) each check.

| Promise | Evidence | Result |
|---|---|---|
| Final means two-thirds of the stake and three copies, and never reverts | `evidence`, `copies`, `availability`, `freshness`, `generations` | Held |
| No invalid proof is final | Forging leaders, and all producers forging; `halt-without-proof` | Held |
| One state root at each height; the supply is conserved | `agreement`, `conservation`, `replay`, the audit | Held |
| A dropped pending result can be resubmitted | `pending-results`, `resolution` | Held |
| No finality without a quorum | `halt-without-quorum`, `halt-without-custody` | Held |
| A nonce or key pays once, with one outcome | `single-outcome`, `single-payment`, `key-answers`, `obligations`, `payouts` | Held |
| A reservation ends once, and withholds its amount | `replay`, in every history | Held |
| Reads are current, at replicas too; a stale one is marked and true at its height | `staleness`; stale reads of every node that was not ready | Held |
| Nobody has to trust an aggregator or a batch relay | Both site profiles, with every batch relayed, and stops of all aggregators and of whole sites | Held |
| Two lost sites lose no final block | `erase:two-sites`, with 4 and 8 holders, and with pruning | Held |
| An activation loses nothing | Kills, pauses and erased disks within 200 ms of it, with and without standbys; restores afterwards | Held |
| A restart that skips old segments is not ready without them | Truncated, flipped and replaced disks after 1,024 blocks; `readiness` | Held |
| Offloading and pruning keep three copies | Scans of the disks and of three MinIO stores, one of which was erased | Held |
| A download has every shipped block | Restores from the stores, also to a height and without old blocks | Held there; **broken** by a lagging store |
| A row has one id in every file format | 36 number formats, paid as xlsx and then as LibreOffice's CSV export | **Broken** |
| A pain.001 pays exactly its transfers, and not early | 46 valid and invalid messages | **Broken** in four small ways |
| A camt.053 adds up | 75 statements of 25 wallets after a recorded history, 1,801 entries of five kinds | Held |
| Webhooks and Python streams have each outcome, in order; Python pays each key once | 25 faults of holders and of the deliverer, a failing receiver, 10,411 outcomes, 299 keys from three racing clients | Held; **broken** by a restore |
| Signers, the hot key's limit and the recovery delay cannot be bypassed | 120 commands, across a restore and an erased disk; the checker's scenario | Held; one wrong status |
| An upgrade keeps every receipt, and pays nothing again | See below | Held |

## Recorded histories

31 histories had 2,267,680 events, 138,255 transactions of the recorders beside the background load, and 256 episodes of faults.
They include 26 activations, 12 restores from object stores, 1,299 blocks that a restore lost, and 2,292 resolved reservations.

| Histories | Options of `scripts/check-history.sh` | Seeds |
|---|---|---|
| Random schedule | `--producers 5 --validators 7` | 1082115622, 345090406 |
| Random schedule with keys | `--account-mode ids --replicas 2 --aggregators 2 --site-profile regional` | 394635124, 396054185, 1391494278 |
| Sites | `--producers 8 --aggregators 4 --site-profile global --link-profile home`, `relayed_batch_size_min=1` | 2078750325, 1766066642, 1973435333 |
| Activations | `--replicas 1 --aggregators 1`, `activate-release` | 1505357595, 968111929, 2057053735, 306219733 |
| Shipping | `--object-stores 2`, `id_buffer_mib=0` | 135976591, 538996732, 2018267648 |
| Offloading | `--object-stores 3`, `local_block_count=1` | 230590326, 1911769244, 1668088535 |
| Old segments | `--producers 5`, `block_interval_ms=25` | 2033993907, 1879779117 |
| Pruning | `--archives 4 --replicas 1`, `retention_block_count=100` | 2102369240 |
| Provers | `--producers 8 --provers 8 --proof-profile reference` | 1313901004 |
| Those of `make test`, and shorter ones | | 1, 45976107 |

Four of them reported a violation that was the checker's own fault. In one of those, `bench` also had a mistyped option. In a fifth, `bench` gave up after 60 s: the machine took that long to
restart the erased validators before their recovery. Five others are not counted: one failed and two were stopped because the recorder had saturated itself, one shipped too many blocks a second for this machine, and one was stopped to free it.

| Fault of the checker | Fix |
|---|---|
| It could not decode a block with an activation | It decodes releases and aggregators |
| A node that was executing its next release counted as exited | An empty command line of a live process counts as running |
| `modes` and `key-answers` failed on the branch before a restore, when a receipt was unknown | Without a sweep, they allow for that receipt |
| After an outage, each timeout cost a TLS handshake, until all requests timed out | At most 48 requests are open at a node |

## Upgrades

`tests/cluster/check_upgrade.py` ran three cases from each of 0.1.0, 0.2.0 and 0.2.1: a clean stop, a kill, and the restore of every disk from the old version's backup.
Each had 27,000 to 37,000 outcomes, pruned producers, two hand-overs, an unproven tail, four payouts, and an SDK store of that version with keys in flight.
In the third case, the store knew payments that the backup had lost. Every receipt verified, every key and row was paid exactly once, and the audit passed.
One case failed through [a fault of the check](../bugs/testing/upgrade-check-failed-once.md), and passed after its fix.
Only those from 0.2.1 ran again at `dd60a6e8`, which changed the accounts and transactions, with up to 53,000 outcomes.

## Findings

All of them are fixed.

| Finding | Test |
|---|---|
| [A download ended at the head of a lagging store](../bugs/backup/download-took-a-lagging-head.md), and called the rest of the chain lost | `test_incomplete_store_of_a_later_generation_hides_no_shipped_block` |
| A formatted number, or a date in another calendar, gave a row another id in xlsx than in CSV, so it was paid twice | `test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export` |
| After a restore, a webhook's receiver got one payment under two ids, without `chain_mismatch` | `test_restore_that_loses_an_unacknowledged_event_is_reported` |
| An execution date with a two-digit year was paid at once. An account's `Ccy` was ignored, one in another namespace was read, and `NotProvided` was an id. | `test_future_date_with_a_short_year_is_not_paid` |
| `wallet recovery show` listed a request that a generation had voided | |

## Not covered

Partitions of the network, power losses that drop unsynced writes, sharding, stores other than MinIO, workbooks that Excel wrote, sustained rates above 600 a second, and more than 8 holders or validators.
A history is too short for a whole round of the random schedule.

## The repeat after the last fixes

At `73c0464d`, after which the product did not change, all 11 runs passed: the upgrades from 0.1.0, 0.2.0 and 0.2.1, and eight recorded histories with fresh seeds and 637,000 events.
The histories covered both account modes, replicas, aggregators, sites across continents, activations, object stores, old segments and pruning. The README's commands also ran from a fresh clone of that commit.
