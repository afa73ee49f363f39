# Review of the tests that changed after `b314fc2`

**By** a model reviewer who wrote none of the changes. It read every changed and new test from `b314fc2` to `8dcc1cd`, and continues
[an earlier review](changed-tests-review.md).

## Corrected

| Test | Finding | Now |
|---|---|---|
| `test_lane_is_dropped_after_an_unsigned_draft` | It was deleted, and returned with a survey of 1 s instead of 5 s, and without the payment after the draft | `PaymentAfterDraftTest` has both again. It passed 5 of 5 runs, and was not run without the fix. |
| `HeaderThatNoNodeHasIsComputedFromItsBlock` | It passes now, but lost the check that restored headers end the halt | `LongRangeOfLostHeadersIsComputedFromItsBlocks` has that check |
| `wait_for_compaction` | The wait that had hung still had no timeout | It fails after 5 minutes |

## As strict or stricter

| Test | Why |
|---|---|
| `CompactionLosesNoRow` | It waits for live tables instead of files. The faults and the checks of rows are equal. |
| `DropsALaneBatchThatIsNotAccepted`, deleted | `OnlyBatchesOfTheLatestRecoveryEnterThePool` has both cases and the mutation |
| `TransientReadErrorFailsTheStartAndKeepsTheRecord` | It fails both pages. The former fault must now be survived, and still fails the start for a file without a mirror. |
| `ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal` | Its timing and workload changed, but the liar and the assertion are equal, and it still fails. It gained a control. |
| "cancels the unclaimed windows once for each recovery" | The nonces now depend on the time. Their distance and the end of the fence stay exact. |
| The broker's repeated deal in `deals.test.ts` | The refusal must name the first payment, which corrects a finding of the earlier review |
| "a scoped token needs the minor units of a leg that it cannot read" | A call that applied must now be refused, as [a fix's cost](../bugs/sdk/sdk-scoped-token-wrong-currency.md). Its replacement must apply. |
| Two expected failures of `PayoutNameTest` | They required distinct payouts, and now require `payout_ambiguous`. Both exclude a false `is_already_paid`, but the second name is refused, not paid. |
| `FindsTheEarlierRevisionsOfOnlyTheSameOriginal` | It requires more refusals, and still checks both directions |
| `ClusterChecker`, [for twins](../bugs/testing/twin-inherits-skipped-headers.md) | It accepts more, but only the gap that it had accepted on the copied disk. Seed 61001007 passes; no test runs that seed. |
| Other former expected failures | They keep their triggers and assertions |
| The harnesses, mutations and other files | Added cases, extracted helpers, reserved ports and the current protocol version |

## New tests that depend on timing

None asserts nothing. The runs were at load averages of 80 to 110.

| Test | Risk |
|---|---|
| `test_payout_reconnection.py` | It steps the payout with signals, and asserts under 90 s. Three whole runs took 15 to 18 s. |
| `test_cosigned_legs_around_two_lost_blocks_are_compared_within_the_timeout` | It asserts under 30 s, and took 2.9 s in one run |
| `RestartedPeerTest`, `LateRecoveryTest`, both tests of an unsigned draft | By reading, they can miss the bug on a slow machine |
| `call-timeout.test.ts` | Its lookup is delayed until 5 s before the timeout, and it asserts under 35 s. Three runs took 20 s each. |
| `test_wide_cancellations_do_not_exhaust_the_quota` | It allows 60 s for one row |

## After `8dcc1cd`

A second model reviewer, who wrote none of the changes either, read the tests up to `59a5e17`. None was deleted, and no fault test has other limits, timing or seeds.

| Changed test | Verdict |
|---|---|
| "cannot repeat a second store's payment after a second restore of the same backups" | **Weaker.** It is an expected failure again, because [its fix was undone](../bugs/sdk/sdk-second-restore-defeats-fence.md). The trigger and assertion are equal, and the README lists the bug. |
| "cancels the unclaimed windows once for each recovery" | It has the exact nonces that it had before that fix |
| Both callers of `assert_transfers_count_only_after_a_new_entry` | A transfer that counted must now be refused, as [a fix's cost](../bugs/payouts/payout-old-amendment-counted-twice.md). They keep every check of the balances, and gain one. |
| The setups of `lost-receipts.test.ts` and `confirmations.test.ts` | Three more lost payments, two before the backups, and one more account in the token, for new tests only |
| The tables of payout rows and revisions, `corrupt_headers`, `FakeProducer` and `system_faults.cpp` | Added cases and faults; the former ones are equal |

No new test has an unbounded wait. These depend on timing, and ran at load averages of about 100:

| New test | Risk |
|---|---|
| `test_full_disk_during_the_drain_ends_the_process` | It races the drain, and fails if 30 attempts miss it. It passed 9 of 9 runs. |
| `test_concurrent_files_with_permuted_extra_values_do_not_both_succeed` | It can miss the bug if the commands do not overlap. It passed 9 of 9 runs. |
| The two query counts in `other-senders.test.ts` | Each allows under 20 queries, so many retries would fail it. Both passed in one run. |
| "is not reported while the honest URL resets every header query" | Its timeout of 5 s also covers the first account read. It passed in one run. |
| The two tests of `createPrunedWallet`, and that of a slow honest URL | They wait for the SDK's own timeouts, up to 120 s for a payment. Their file passed 3 of 3 runs, in 64 to 67 s. |
