# Upgrades from every release

By a model tester of the operator's tools, who wrote none of them. The real programs and SDKs of 0.1.0, 0.2.0, 0.2.1 and 0.3.0, and MinIO, on four shared cores.

## Each release, upgraded and restored

Each release ran under load, and wrote receipts, results files, cursors and a backup. It was stopped, or for 0.3.0 switched, during a payout of 30,000 rows. The checks ran after the upgrade,
and again after a restore of the old backup. These are the counts of the last run, at `378b64e5`, after the upgrade:

| Check | 0.1.0 | 0.2.0 | 0.2.1 | 0.3.0 |
|---|---|---|---|---|
| Old outcomes that every holder serves unchanged | 3,298 | 3,393 | 3,519 | 4,525 |
| Receipt files that verify, also online | 33 | 36 | 31 | 42 |
| SDK keys that return their receipt | 100 | 124 | 64 | 204 |
| Payout rows found paid | 16,984 | 16,984 | 4,696 | 16,984 |
| Rows that the repeat paid | 13,616 | 13,616 | 25,904 | 13,616 |
| Cursors and saved states that resume | 3 | 3 | 4 | 7 |
| Balances that equal a model's | 200 | 200 | 200 | 200 |
| Transactions audited | 34,973 | 35,107 | 35,029 | 35,924 |

After the restores, the 55 receipts of lost blocks failed with `chain_mismatch`, and the repeats led to the same balances. No run lost or repeated a payment.

## What else held

| Scenario | Runs |
|---|---|
| The switch from 0.3.0 with pruning; sharding; offloading; and ids on pages, with all nodes killed during it. One holder was absent or empty. Each was then restored from backups or stores. | 1 each |
| Three holders of 0.1.0, killed; nodes of 0.2.1 that return after the activation; 0.2.0 killed, shipped, and restored to an old height | 1 each |
| A chain of 0.1.0 that runs every release in turn, and then feeds a new replica | 1 |
| `check_upgrade.py` from 0.1.0 and 0.2.0 | 6 tests |
| The new `backup` of running holders of each release | 66 backups, of which 10 restored a cluster |
| Old programs that are started on upgraded data, and then the new ones again | 5. Those of 0.2.1 and 0.3.0 log the new blocks as corrupt instead of refusing them, but destroy none. |
| `dpkg` from each release, with the nodes under their own users, then restarts, erased disks and a purge | 4. `strace` showed no call that the unit's filter refuses. |
| Results, drafts, reservations and a key recovery of 0.3.0, after the switch | 1 |

systemd does not run on this machine, so the units' mounts were not tested. The old packages were the new ones with the old programs. Two runs with stores were abandoned before the switch,
because 0.3.0 did not report `healthy` on the overloaded cores, and were repeated with fewer blocks a second.

## Found

- [A download that ended in the blocks of 0.1.0 could not be recovered](../bugs/backup/download-locked-a-block-that-it-lacked.md). Fixed.
- `download` of 0.3.0 reports the blocks of 0.4.0 as `object_damaged`, so it needs an upgrade step.
- The manual said that a pruned producer's backup is never `complete`. Corrected.

## Not followed up

- From reading: a lagging holder of 0.1.0 could have a certificate without the block that it commits, and its backup would then need another holder's disk.
- A switch with millions of wallets.
