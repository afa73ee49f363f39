# Suspensions, future view floors, and the tests of lost headers and finality

By a model tester who wrote none of these changes.

## Tried

| What | Result |
|---|---|
| The manual's restore on real processes, with 5 lost imports (rotated, frozen, half-imported, not restarted, plain), lost `enable-ids` of a plain and a shared wallet, and repeated drafts | No imported key paid twice. [A lost cancellation after a lost import](../bugs/backup/replaced-key-prevents-repeats.md#an-import) could no longer be repeated before the resumption, and its key paid. |
| A lost range of 100,000 cancelled nonces | Repeatable, in one draft for each run of unused nonces. A range with a used one gets only `invalid_fields`. |
| A floor 100 views above a kept future generation, in the simulator | The kept wallet was paid, so [that change is undone](../bugs/consensus/future-view-floor-retires-final-wallets.md) |
| A floor below a kept future generation, in the simulator and on real processes | [No generation started](../bugs/consensus/kept-start-with-a-higher-number.md). Fixed. |
| 2,786 look-ups at 4 holders, while 25 valid registry changes executed | None was reported as void |

## Altered tests of restores

| Test | Verdict |
|---|---|
| `ReplacedKeyThatCancelsAllNoncesDoesNotPreventTheRotation`, `PermanentlyRefusedFormat1TransferNeverPays`, `test_restore_procedure.py` | As strict: the new rule adds an approval or a skip, and the outcomes stay. The look-up's marker became an exact assertion. |
| `AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloor` | It had lost `expect_generation`, which is restored, with its marker. |
| The checker's `statuses` | Weaker: it accepts either `resubmit` for a governance change that is never ordered. `VoidChangeTest` and `test_restore_procedure.py` assert the value. |

## `finality_test.cpp` since 0.3.0

| Change | Verdict |
|---|---|
| `ConflictingFinalityCertificatesAbort` became `CertificateThatConflictsWithAFinalHeaderIsRefused` | As strict, for a deliberate change: the old test required the abort that let a rehearsal stop live nodes. The new one sends that certificate and its header, and requires an unchanged round, and 10 more blocks that need this validator's vote. It does not assert the logged error; `test_rehearsal.py` does. |
| `CertificateOfALongerForkAbortsNoNode` lost its marker | Stricter: 3 lengths instead of 1, and the same refusal and progress instead of only an exit code |

## `lost_header_test.cpp` since 0.3.0

| Change | Verdict |
|---|---|
| `OlderHoldersCatchUpPastLostCertificates`, the only altered test that 0.3.0 had | Stricter. The fixture's damage and the 60 s stay; all holders must be ready, not one, with progress and complete histories. The deleted lines asserted the halt, and its workaround with intact files. |
| `NewReplicaCatchesUpPastAHeaderThatNoNodeHas` lost its marker | It gained header comparisons and a power loss, but its limit grew from 30 s to 60 s, and it dropped the check of 4 live sources. **Both are restored.** |
| `ReplicaCatchesUpIfNoHolderHasItsLastHeader` lost its marker | Stricter: the same steps, and two more assertions |
