# A test of the testers' own fixes

By a model tester who wrote none of the changes, on real processes, for about 15 minutes. Nobody else has tested its own two fixes.

| Area | Tried | Result |
|---|---|---|
| Backup after a power loss | A fresh copy of the disk: 2 runs and a control, then 2 runs with the fix | [Lost a payment](../bugs/backup/backup-of-fresh-copy-drops-blocks.md); fixed |
| `backup --previous`, with that fix | 185 chained backups under load at a block interval of 1 ms, 12 of them of a holder just killed | All verified afterwards. In the run that compared blocks with certificates, 56 of 56 live backups ended at one. |
| Object stores | Two generations, written once by 0.3.0 and once by this code; each of three heads deleted or damaged, and the `--head` advice | Held. If the newest head and its `published/` marker are both deleted, the download ends one run earlier and is `complete`, as when a head and its run are. |
| Payout files | 52 dry runs with titles, footers, subtotals and formulas | [A numeric currency passed](../bugs/payouts/numeric-currency-after-a-neutral-word.md); fixed. With control values from the same file, a subtotal above its rows or of one row passes: two more cases of the expected failure `MisreadFileIsRefusedDespiteControlValuesFromTheSameReading`. `Amounts in USD 10` passes. |
| Leader without a prover | Three link patterns | No change of view without any prover; [one halt](../bugs/consensus/prover-owner-without-custody-quorum.md), open |
| SDK `getAccount` | The earlier cases with a checkpoint and with pruning, rerun | Held |

**Altered tests.** The reviewed commits only added cases. This tester replaced `BlockWhoseSyncHasNotEndedIsOmitted`, which needs a review by another.
