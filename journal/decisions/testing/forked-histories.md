# Checking histories with keys and lossy restores

## Problem

Every check of the history checker assumed one chain. After a restore that loses final blocks, two valid receipts exist for one nonce, heights
fall and balances revert, so `agreement`, `single-outcome`, `freshness` and `replay` all fail on a correct system. The checker also knew no keys.

## Options for the fork

| Option | Result |
|---|---|
| Teach each check about generations | Not built: 35 checks would each get an exemption, and an exemption that is too wide hides a bug. |
| Drop the answers above the lock that the system declares | Not built: it trusts the value under test. A lock of 0 would excuse any loss. |
| Drop the answers between the start of the backups and the restore, which the fault injector knows | Chosen. The existing checks run unchanged on each branch, and a block that was final before the backups must survive. |

An abandoned branch has no sweep, so only the checks that missing receipts cannot fail run on it. Three checks compare it with the resulting chain.
A look-up returns only an id's last attempt, so the receipt of an earlier failure that was seen only in the dropped interval comes from the sender's stream.

A skipped transaction has no receipt. It counts as resolved if a holder refused it for a reason that still holds at the end of the chain.
`obligations` counts references instead of ids, so it would also catch a mistake that the checker's and the ledger's id rules share.

## Wrong guesses

- The registry hash was assumed to append `generations`. It also sets bit 63 of `sequence`, which no page said at the time.
- `outcome` was assumed to be that of the receipt. For an id that an import cancels it is `cancelled`, although the import is `applied`.
- A `pending` result was assumed to be about the submitted attempt. After a failure it is about the next one.
- Validators and holders were backed up together. In one run a validator's backup had height 627 and the newest holder's 626, and the recovery stopped with
  `block_data_missing`, as [documented](../../../docs/operate/backup.md#what-a-restore-guarantees). The fault now backs up the validators first; the same seed passes.
- `bench` was expected to exit after `chain_mismatch`. It stops sending and runs to its end, so the run restarts it after each restore.

## Cost

The scenarios with keys run beside the others at a third of their rate, so the earlier workload is unchanged. On the short run's history, under a load average of 40:

| Change | Effect |
|---|---|
| The sweep looks up 50 ids of a wallet in one request, with a proof | 26 s for 5,571 transactions before, 14 s for 6,959 after |
| One verification for each shared id proof, and one list of entries for each account | They took 5.3 s and 5.8 s of a 48 s check |
| Certificates are verified beside the other checks | The main thread was idle for 19 s of those 48 |

## Runs

All ran on one 32-core machine with a load average of 40 to 100, and with 4 to 7 validators. "Lost" counts the recorded headers that the resulting chain lacks.

| Build | Run | Generations | Lost | Result |
|---|---|---|---|---|
| Before `8b556507` | Seed 2021205602: 300 s of random faults, ids only on disk | 6 | 166 | All held |
| Before `8b556507` | `--account-mode ids`, 7 holders, 2,000 keyed transfers/s, 12 episodes | 4 | 134 | All held |
| `8b556507` | Seed 381259718: `--account-mode ids`, 29 random episodes, ids only on disk | 3 | 155 | All held |
| `6cc40789` | 4 archives and pruning, 11 episodes | 2 | 158 | All held |
| `6cc40789` | The faults of `sharded-history`, and a restore | 1 | 97 | All held |
| `fc147456` | Seed 926519556: 24 random episodes | 5 | 240 | `tools` failed |

The failure is an open bug of `bench`: it keeps the generation of its start, so after a recovery that lost nothing, 4,914 of 86,000 transfers were refused
as `wrong_generation`. `test_bench_signs_again_in_a_new_generation` expects it.

The short run took 200 s and 208 s with its build step, of which the added restore takes about 12 s. The earlier version was not timed under the same load.
