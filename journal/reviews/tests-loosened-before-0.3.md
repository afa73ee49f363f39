# Eight changes that loosened tests before version 0.3

By a model reviewer who wrote none of the changes. The reviewer also wrote the repairs, which have no second review. A finding is from reading unless it names a run.

## Strictness was lost

| Commit | Change | Finding | Now |
|---|---|---|---|
| `ca8430d7` | The sanitizers' timeout rose from 1,200 to 2,400 s. | No assertion changed, but the timeout had exposed a slowdown of `SilentLeaderTest` from 21 to 78 s. This review did not trace that. | An earlier commit restored 1,200 s. For simulations it limits each process's CPU time, beside 5,400 s of wall time. |
| `eb74c90a` | The reservation test waits for any snapshot of the erased holder. | The race was real: a replay may win, and readiness promises no snapshot. But the holder's own snapshot now satisfies the test, so it need not transfer a reservation in one. | `test_downloaded_snapshot_has_the_open_reservations` makes a replay impossible. It requires the download, the reserved amount at that holder, and its balance after a void and a capture. |
| `73c0464d` | The surviving mutation `import-without-a-survey` was deleted. | The rule is not redundant. Without it, a restored holder requests a replica's tip before any survey, and nothing ends an import when a generation starts. | The mutation is back. `HoldersImportItsBlocksOnceTheyAreSurveyed` forbids the request, and failed in a run without the rule. It does not cover the end of an import. |
| `8d8c0b3c` | `holder-attests-uncertain-payment` stopped naming `CustodyDoesNotKeepAPaymentToARetiredAccount`, which the promises still cited. | The test restored every holder, so the payment's block had no custody, and a run without the rule passed. | The holders keep running, and the test asserts their custody. In a run without the rule, the payment applied and the test failed. The mutation names it again. The old scenario stays as `LyingLeaderDoesNotKeepAStoredPaymentToARetiredAccount`, which is no test of this rule. |

The other changes of `8d8c0b3c` are sound. Three mutations got new tests. Two checks were deleted as redundant: the query dispatcher refuses a proof below a verified height, and `restore_unreadable_pages` evicts the hand-over file before every load.

## Accepted

| Commit | Change | Finding |
|---|---|---|
| `4e120d96` | The SDK's tests with short timeouts run after the others, and fewer files run at once. | A comparison of the statements before and after shows only moved tests and new groups. No timeout, fault or assertion changed. The lost load was that of unrelated clients on the test's own thread, which no promise covers. |
| `44e19101` | The holders are paused while a test corrupts their first blocks. | As strict. The pause only completes the fault, and the test still requires a download. If a repair won, the test would fail, not pass. |
| `01fcff67` | The fixed seeds run on 4 to 8 processes instead of 2. | As strict in virtual time: the seeds are equal, and each has its own process. The wall timeout admits a slower simulator, but asserts no promise. |
| `064b3e47` | A statement need not arrive within one query timeout during a backfill. | The promises give a backfill no duration, so the 10 s measured the machine. Both checks of the statement remain. Only two retryable codes pass, each with progress, and all indexes must complete, which is new. This agrees with [the earlier review](mutations-seeds-and-parsers.md#changed-fault-tests). |
