# Tests that were replaced between 0.3.0 and 0.4

By a model reviewer who wrote none of the changes. It covers the files below, from `ca8430d7` to `9100f244`, and not their later changes.
A verdict is from reading unless it names a run. The reviewer wrote the repairs, which have no second review.

## Strictness was lost

| Test | Finding | Now |
|---|---|---|
| `test_payments.py` | `receipt verify` now exits with 1 for the authentic receipt of a failure, and that test became stricter. But the unchanged test of tampered receipts asserted only that exit, so it would pass if a forged `insufficient_funds` verified. | Tampered and foreign receipts must give an error without a status or an outcome. They do. |
| `test_concurrent_retries.py` | Exit code 0 had shown that the cancellation's receipt is authentic, and exit code 1 does not. | It also requires the status `final` and the error `cancelled`. |
| `test_generations.py`, the recovery with a receipt | It lost two assertions: the retired range, and `unknown_recipient` for the wallet. Restored, the second failed in a run. That is by design: the receipt shows that the opening is final, and a certified wallet is never retired. Both assertions remain for the recovery without a receipt. | It requires that the wallet is paid. The report's `first_retired_wallet_id` still names that wallet: it is a lower bound, which execution narrows. |

## The averaged windows of `CommitOverloadTest`

`eaf4c74a` changed the measurement after a seeded run failed. These runs measured the drain both ways, against a limit of 3,800 a second:

| `PROOFLEDGER_SIMULATOR_SEED`; step | Between two instants | Averaged |
|---|---|---|
| 1; 0% | 3,768 | 3,899 |
| 1; 10% | 3,922 | 3,944 |
| 5; 0% | 4,076 | 4,021 |
| 5; 10% | 3,657 | 3,608 |

The change is accepted. The new value is the mean of the old one over all shifts of the window by up to 250 ms, so it favours neither side:
the means of [the author's twelve runs](../decisions/ordering/admission-shared-backlog.md#the-drains-goodput) are 3,959 and 3,971. The limits, seed and workload are the same, other tests do not average, and the real miss in the last row still fails.

No test ran that miss, though, and the limit of 2 s for light senders hid their missed goal of 1 s. `UnequalCommitThreadsAreTheLimit` now runs the last row against the goals, as an expected failure.

## Accepted

| Test | Verdict |
|---|---|
| The deleted `ProversAndDisksMeetTheGoalsWithOtherSeeds` | Stricter: each bottleneck has its own marker, over the same seeds, and runs in CI |
| `rules_version_test.cpp` | Stricter: it adds version 3. The forged block has a valid account count, and the cases with three holders show that only its version rejects it. |
| `proof_pool_test.cpp` | Stricter: the block has no proof at all, instead of none that begins at 0 |
| `change_test.cpp` | As strict: `verify_signatures` makes the same call, with the draft's generation |
| `suspension_early_unfreeze`, for `suspension_freeze_first` | Stricter: the invariant also covers a wallet that the backup has frozen, which no order of the operator's steps protects. In a run, the counterexample unfreezes it before the revocation. |
| `suspension_early_rotation`, for `suspension_no_late_freeze` | Stricter: a freeze no longer excuses a takeover. All seven configurations gave their expected results in a run. |
| `generation_test.cpp` | As strict: the marked `EXPECT_TRUE` fails exactly when the old `EXPECT_FALSE` passed. The forged block only gains valid bounds. The ledger's file of that name only gains tests. |
| `view_change_test.cpp` | As strict: the holder must still execute the whole fork |
| `test_voting_records.py`, the other recoveries of `test_generations.py` | As strict: `--allow-payments` gives the earlier behaviour |
| `rollback.test.ts` | As strict: more blocks are lost, and `replayLostBlock` has the old mock's logic |

These already had a review, with which this one agrees:

| Test | Verdict |
|---|---|
| `head_verifier_test.cpp` | As strict about acceptance: two lost blocks are refused as unconfirmed instead, and so is one that passed |
| `member_table_test.cpp` | The deleted assertions were of a deleted rule. An equal time is now tested, and `test_member_reports.py` covers a corrected clock. |
| `payout_file_test.cpp` | Stricter: it asserts each row's state as well as the attempt |
| `shipping_test.cpp` | As strict: new parameter types, and a pause whose absence has its own test |
| `download_test.cpp`, `test_object_offloading.py` | They asserted that a backup with a gap is complete, which was the bug. They now bound the gap. |
| `test_lost_chain.py` | Stricter: two markers and the erasure of the prover are gone, and a payment must apply |
| `id_store_test.cpp` | The deleted expected failure was of a default that no longer exists. The steady overload has a test, the burst a marker, and the explicit limit its old test. |
| `handover_store_test.cpp` | As strict: the failing operation is still the sync, and the test creates the outdated copy itself |
| `key_recovery_test.cpp` | As strict: the boundary moves by the margin, and is still checked to the millisecond |
| `test_payment_inside_an_abandoned_fork_credits_no_other_owner` | As strict: each height of the range keeps the opening and drops the payment |

## Copied logic

Three copies are merged: the limits of the two prefetchers, the set-up of `BlockWriterTest`, and that of three tests in `test_upgrade_faults.py`.
The other repeated runs of six lines only have the same shape, or list the same kinds of operation for different purposes.
