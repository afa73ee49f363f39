# Stored blocks in backups, kept wallets, and activations from one peer

A model tester who wrote none of the changes ran the unchanged programs of `7c2ece9d` as processes.

| Change | Runs | Result |
|---|---|---|
| `30cd934e` | 2 backups of a fresh copy after a simulated power loss | Both recoveries kept the payment |
| | 60 chained backups under load, 4 of them of a killed holder | All were complete and verified. None of the 56 of a running holder had an uncertified block. |
| `69daa310` | A copy with a recovery's kept opening as final, without its start: 2 runs | The wallet was retired. Earlier programs paid it (1 run). The copy combined the files of two moments. |
| | 8 restores after an opening, 5 of them after an earlier recovery and 1 after a prover outage | Every wallet was paid |
| | 2 restores after a future view floor | [A final wallet was retired](../bugs/consensus/future-view-floor-retires-final-wallets.md) |
| `1ddc1621` | An absent and an empty validator with one endpoint, after the switch from 0.3.0 and the replacement of all holders and relays | Each voted after 22 s at most |
| `12e9ecf2` | 2 restores with one surviving validator | Erasing the validators sufficed, and the audit passed |

The runs of the backups and of the last two changes used earlier testers' scripts.
Not tried: a validator whose only peer belongs to a rehearsal, and one whose second endpoint answers from an old epoch, which by reading can keep restarting the 15 s.

## Changed tests

| Test | Verdict |
|---|---|
| `BlockWhoseSyncHasNotEndedIsAwaited` | Accepted: the old test asserted the bug, and both require a backup without an uncertified block. Passed 10 of 10. It does not show that later blocks are cut off; `BackupOfARunningHolderHasItsTailWithACertificate` does. |
| The invalid receipts, the cancellation's receipt | Stricter |
| `test_receipt_keeps_a_payment_whose_recipient_has_no_stored_certificate` | Accepted: the receipt proves the opening final, so its wallet must be payable. The address had another owner only because the set-up finalizes two chains. |
| The standby's test accepts `leader_lost` | Accepted: that is set-up, and the assertions are unchanged |
| `overload_test.cpp`, `BlockWriterTest`, `prepare_activation` | Equivalent. The marker of the new `UnequalCommitThreadsAreTheLimit` would not notice that a further goal is missed. |
| The admission at one endpoint, `expect_no_import()` | Stricter |
| `87214dd1`, the checker reads detached disks (read, not run) | Accepted. Outside the swap of `roll_back_majority` it is as strict, and so are the count of copies and the replay. During the swap, up to 8 s, it accepts a final block that only the detached disks have, even if its votes were not in flight. Those disks return, so that hides no loss. |
