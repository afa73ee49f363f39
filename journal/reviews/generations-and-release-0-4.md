# Review of suspended payments, signed generations and the upgrade to 0.4

A model tester who wrote none of the change ran these on real processes, with four holders and four validators.

| Scenario | Runs | Result |
|---|---|---|
| A revoked compliance authority, or a replaced key, acts during the suspension | 1 each, with a control | [Two bugs](../bugs/backup/revoked-authority-acts-during-a-suspension.md), fixed |
| The holders are restored again before the generation is final | 3 | [A halt](../bugs/backup/second-restore-before-the-generation.md), open |
| A switch from 0.3.0 under load, a restore from the object store, and a second restore from a backup of the suspended chain | 2 | The lost grant and the first resumption were refused. The suspension outlasted restarts, an erased holder and two later generations. |
| The command, Python package and SDK of 0.3.0 as clients of that cluster | 2, one with the SDK | They returned earlier outcomes, waited during the suspension, and then paid. 2,000 refused transfers a second caused no view change. |
| A kept block of 0.3 activates 0.4, so the generation is pending at the switch | 1 with the programs of 0.3, 1 without | The generation started, and retired the kept wallet |
| An object store of 0.3.0 that has a generation, restored by 0.4; then old and empty disks rejoin with both releases installed | 1 | All rejoined, and no lost id had a new owner |
| A rehearsal's recovery, resumption and membership change, on the halted original and before and after a real restore | 1 | All failed |
| The 0.4 command restarts the nodes of a running 0.3 cluster in turn, under load | 1 | Finality paused for about 7 s; 1,400 of 1,400 transfers became final |

**Read, not run.** A halted holder follows a single holder's hand-over if all its *connected* validators report a later epoch. If the chain's own validators are all down, one validator of a copy satisfies that.
No lying node was tried.

**Altered tests.** None needed restoring.

| Change | Verdict |
|---|---|
| `--allow-payments` in tests of other subjects | Their assertions are unchanged. The history checker therefore never sees a suspension. |
| `test_restore_procedure.py` | Stricter: it has no lock-out, and also asserts a refused payment and replay |
| The two tests of `lost_block_test.cpp` that require `payments_suspended` | Stricter than "not applied" |
| `RetiredAccountPaysAndIsNeverPaid`, `copy_map_test.cpp`, the checker's signatures | As strict under the new rules and message |
| `AnswerChecker` | It excuses any refused registry change during a suspension. The resumption, which signs the generation, must still become final. |
| The deleted `ReportOfAnEarlierVersionFollowsACorrectedClock` | Right for 0.4, which links with no member of 0.3.0 |
