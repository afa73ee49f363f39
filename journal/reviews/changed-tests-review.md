# Review of the tests that changed since 0.2.0

By a model reviewer that wrote none of the changes. It read every changed test from `524de21` to `45599c5`, and the 30 files that lost or changed an assertion since `e7bac0a`.

## Weaker, and restored

| Test | Finding | Now |
|---|---|---|
| `ReferenceRevision` | The old tests held for any recipient. Since the [stems](../bugs/payouts/payout-reference-stems.md), another recipient's `INV-1-R02` after `INV-1-R01`, or `Salary January v2` after `v1`, is a serial number, and is paid. | **Open:** `FindsALowerCounterOfAnotherRecipient` is expected to fail. No fix was attempted. |
| `ReferenceRevision` | The case and padding of a lower counter were no longer checked | `FindsALowerCounterInEveryCaseAndPadding` |
| `AcceptsOrdinaryTextThatResemblesATotalUnitOrSender` | The `Account` 6100 counted as fixed, but only because the test's ledger has 100 wallets | The account 61 is an expected failure |
| `fail_views` | It no longer paused successive leaders | Its four cases also run with `pause_successive_leaders`, and pass |
| `count_payments_after_resume` | A run now ends at once, so a row that it had sent could still be pending at the count | A final transfer precedes the count |

## As strict

| Test | Why |
|---|---|
| `deep_all_restarts`, `deep_progress` | The bounds are equal, and the model documents that `PROGRESS` needs `ORDERING`. Not rerun. |
| `certificate_sync`, `receipt-copies`, `attestation-reset`, `totals-row-heads-labelled-rows` | Each mutation was applied again, and its test failed. The earlier tests keep their assertions. |
| The four restore tests that submit a row themselves | The three with a resumed run each failed with the verification of connections disabled. The fourth concerns a deleted cancellation. |
| `OnlyHolderOfABlockWithACorruptHeaderIsNotRemoved` | Validators now repair the header, so they must have pruned it. `HeaderAboveSnapshotTest` covers the repair. |
| `TimestampIndexTest` | A date needs a known rules version now. A lost header must give `unavailable`, which is stricter. |
| `lost_block_case.py` | It corrupts a chosen block instead of the first |
| Other former expected failures | They keep their triggers and assertions. Each input that still fails moved to another expected failure. |
| `RefusesATotalWithAnUnknownLabelAndItsOwnRecipient` | Its input passes only because 9 is the sum of the other ids. The general case stays an expected failure, and the README now names it. |
| `LaggingHoldersOfAnEndedEpochDoNotConfirmEachOther` | Two holders lag instead of three, because [the old schedule is impossible](../bugs/api/stale-reads-with-few-liars.md) |
| `OfflineProducerLoadsASnapshotOfALaterEpoch`, `StaleEpochTest`, `InterruptedSnapshotSyncTest` | They force the schedule that they assert. `StaleEpochTest` also runs without its added restarts, with 16 seeds. |
| The SDK's "reservation of version 0.1.0" | It took another program's transfer for the key's receipt. A stored fixture and the opposite assertion replace it. |
| `test_payout.py`, `test_payout_faults.py`, `payout_name_test.cpp` | They require more refusals, and the same exact balances |
| The other files | Equal or lower limits, or constants that changed with their feature |

## Promises and known issues

The *Reads* assumption lost two exceptions, so its promise is stronger. Two sentences of `docs/promises.md` are narrower than in 0.2.0: a *detected* copy never uses the mass-restart
rule, and a recovery's view floor depends on wall clocks. Other pages of 0.2.0 [had both limits](document-contradictions.md).

Three deleted known issues leave a documented remainder: a payout of 0.2.0 must stop before a restore, one recipient's `2027-R02` after `2027-R01` is refused, and a holder's restart
renews a leader's allowance of forks.

## From `45599c5` to `b314fc2`

By another model reviewer that wrote none of these changes. It read every changed test, and ran none.

| Test | Verdict | Why |
|---|---|---|
| `deals.test.ts`, "a new key in the same store of a broker" | **Weaker** | Each deal of that broker is now refused without `allowDuplicate`, so the retry's refusal no longer depends on the first payment. The case of a party still does. |
| `AcceptsARowWhoseSecondReadingIsExcluded`, `RefusesAThousandsGroupBeforeAWordUnlessTheColumnHasSuchValues` | **Weaker** in acceptance | Three accepted inputs were edited, as [a fix's cost](../bugs/payouts/payout-split-cleared-by-unrelated-row.md). Another test requires the originals' refusal, and their acceptance with `--integer-amounts`. |
| `ArchiveThatLostTheBlocksBeforeAClockStepDatesLikeAProducer` | As strict | Without `rules-heights`, it still needs a fetch. **Gap:** with that file, `ArchiveWithLostBlocksDatesWithoutOtherHolders` requires a date, but not the right one. |
| `LargeSnapshotIsJudgedByItsContent` | As strict | The added wait ensures that the forged file is served. The assertions are equal. |
| `ResubmissionStormReadsEachChunkOncePerBatch` | As strict | It asserts the set-up's 200 reads before it resets the count. The storm's count stays exact. |
| `silent-producer.test.ts` | Stricter | One marker is gone, and two are reworded. The limits are equal. |
| `expired-submission.test.ts` | Stricter | The expected failure is unchanged, beside a new case with a real quota |
| `file-store.test.ts` | As strict | The terminated thread no longer holds the lock, so a new test terminates threads during commits. The listing is asynchronous, as in `old-stores.test.ts`. |
| `cluster-restore.test.ts` | As strict | `INV-1` now precedes the signer's release, because the fence cancels its nonce. The store must still read that nonce again. The old cursor keeps its expected failure. |
| Other former expected failures | Stricter | They keep their triggers and assertions |
| The harnesses, `removal-before-pruning` and the other files | As strict | Added cases, extracted helpers, reserved ports, and a mutation that follows its source |

Each test in the README's known issues has a marker, and each marker has a row. The markers of the SDK were matched by their text, and
`LongRunningOverloadTest` counts under `OverloadTest`. One [documented omission](../bugs/payouts/payout-cosigned-height-omits-intact-blocks.md) can pay twice and has no test; the README now lists it.

Five outdated statements were corrected, in the changelog and in the pages on recovery, storage and operations.
