# Test of the fixes for restores and full disks

By a model tester who wrote none of the change.

## Tried

- The restore procedure, word for word, with a replica, a sealed registry and 7 kinds of lost change: 1 run before the fixes. The lock-out held on the two holders and the replica that were asked.
- A pruning holder with 60 MiB free for blocks, under load: 5 runs, as leader or follower, with loaded snapshots and a hand-over. Payments continued, and the holder resumed and passed the audit each time.
- Only read: the default custody policy, the hand-over's spare copy, session indexes, OOM scores, and the removal of snapshots. Nothing was found there.

## Found and fixed

- [Unbounded memory while a holder waits for space](../bugs/storage/waiting-holder-retained-blocks.md)
- [Retired keys omitted behind a symbolic link](../bugs/backup/retired-keys-behind-a-link.md)
- [Five gaps in the restore procedure](../bugs/backup/restore-procedure-omitted-steps.md)

## The argument about lost blocks

[The decision](../decisions/operations/state-of-lost-blocks.md) shows that the restored disks cannot tell which changes were lost. It does not show that no fix exists, because it requires the rule to apply the payment in the history
without a freeze. A rule that refuses it in both until an authority confirms is safe. So revived freezes and revocations are open bugs, not limits. Its objection to extended reservations also applies to the chosen option:
the tester captured a reservation whose void was lost.

## Altered tests

| Test | Verdict |
|---|---|
| `EpochAfterAFailedSyncSurvivesAPowerLoss` | As strict. The spare's errors are not thrown, and both pages are written, so the failing operation is still the sync. |
| `BadSectorOfAHandoverIsNotFatal`, test_wallets.py | Stricter |
| `OutdatedSpareCopyHidesNoEpoch` | As strict: it creates the outdated copy itself |
| test_disk_exhaustion.py, test_retries.py, custody_check_test.cpp, omissions.test.ts | As strict: set-up moved or extended, assertions unchanged |
