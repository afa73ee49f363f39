# Check of reservations, reads during a halt, object storage and upgrades

**By** a model tester who wrote none of the code. Every row ran on real processes, on a machine that other work overloaded. The programs were those of `21039ea1`; of `c6dddf7e` for
object storage and distances; and a build of `5701f08c` for upgrades.

## Reservations

Three histories, one for each site profile, had 1,600 reserves, of which 919 applied. Captures, voids and expiries raced around the expiry time, beside freezes and a background load.
There were 132 random kills, pauses and erased disks of holders, replicas, validators and provers.

| Promise | Evidence | Result |
|---|---|---|
| Exactly one resolution applies, and its sender is told so | The histories | Held |
| Balances and reserved amounts are conserved | 3,669 reads, about half of them stale, against a model at their heights; the audit | Held |
| Statements are complete, and a resumed stream equals them | Entry counts of six wallets; one stream that changed its node at each request | Held |
| No other debit spends reserved funds | Redemption, legs and payout | Held |
| A freeze fails the capture, but not the void or the expiry | The histories | Held |
| 65,536 reservations of one wallet survive a snapshot and a restore, and then expire | The next 264 were refused. All expired within 14 s of the recovery, while transfers took 0.2 s. | Held |
| A retired wallet is not paid, and its reservations still end | As payer, recipient and resolver | Held |
| Wallets of 0.1.0, 0.2.0 and 0.2.1 can reserve after the upgrade | Also after a holder's disk was erased | Held |

## Halts and restores

| Promise | Evidence | Result |
|---|---|---|
| A stale answer is marked, and an ordinary read is refused | A minority of holders, a lone restored holder, a pending generation, and a replica with lost blocks | Held |
| A stale read keeps the access checks | 10 paths with no token, and a revoked, a scoped and a registrar's one | Held |
| The export from a directory has the final balances or names a lower height, and changes no file | Directories and backups of the three releases; 56 cases of damage, of which some were refused | Held |
| It ends at the last final state, or says why not | One flipped bit in a header gave half the final height, with only the usual warning | **Broken**: `test_corrupt_header_does_not_silently_shorten_the_export` |
| It uses the newest intact snapshot | A corrupt page of ids is fatal, although a missing one is not | **Broken**: `test_snapshot_with_a_corrupt_page_is_skipped` |
| Two lost sites lose no final block | The manual's steps with `recovery draft`, `sign` and `apply`, under the profile `global`, with moved addresses and one old backup | Held |
| A recovery keeps a running replica's final blocks, or warns | Another replica had a lost chain with a later epoch | **Broken**: `test_lost_chain_with_a_later_epoch_does_not_silently_replace_the_current_one` |
| Holders import the chain with the highest certificate | Each takes the first that it reaches, and one then aborts | **Broken**: `test_holders_that_reach_different_replicas_keep_running` |

The first import fault has three causes. The importer ranks chains by epoch first, although only views rise across generations. It counts a replica of a lower-ranked chain as complete.
And `--status-urls` compares heights, but no hash.

With one surviving holder of the current chain, that chain won. With only the old replica, the second recovery made the lost payments final again, as a backup of that chain would.

## Object storage, upgrades and distances

| Promise | Evidence | Result |
|---|---|---|
| Offloaded receipts are right or retryable | 1,194 reads during 12 kills and erased disks of holders, and 5 faults of stores | Held |
| One store restores the cluster | A store that had been emptied twice and refilled; then a restore to an earlier height, and one of that branch without old blocks | Held |
| An activation loses no payment | Seven in a row. Up to 150 ms after each hand-over, the leader, all holders, most validators or all nodes were killed, and once a disk was erased. All were ready within 6 s. | Held |
| A backup from before an activation restores | With a running replica, the holders switched and imported its blocks | Held |
| Absence counts only while a holder observes it | A paused holder and an erased one | Held |
| Distance causes no view change and no resend | Both site profiles with home links, 8 holders and 300 transfers a second | Held |
| A failed leader or site loses no transfer | Five faults in each profile. The slowest transfer took 0.85 s under `regional`, and 1.9 s under `global`. | Held |

A replica that has an activation which a restore has lost refuses until its directory is moved away. A restored holder can offload blocks before it has indexed them; its look-ups
failed with `index_lagging` for over 4 s.

Not tested: partitions, lying members, read-only mounts, stores other than MinIO, and the packages' upgrade.
