# Review of the tests and limits that changed with idempotency keys

**By** a model reviewer who wrote none of the changes. It compared `f3f82d1e` with `6cc40789`, ran its own Python and SDK tests against the programs
of `ac124c1d`, and built no C++. A † marks a file of which it read only the test names, or only the removed lines.

## Outcomes that became worse

| Old test | Finding |
|---|---|
| `test_concurrent_retries.py` | **A payment is lost, and reported as applied.** Two equal commands of a `legacy` wallet, with one `--reference`, choose one nonce and time out. Both print the same retry, both retries succeed, and one amount moves. Version 0.2.1 refused one. Every upgraded wallet is `legacy`, and the replacement uses only a wallet with ids. Both tests are back, as expected failures. Fix: print the hash of the signed transaction as a retry option, and answer another hash with `possible_duplicate`. |
| `test_equal_concurrent_commands_each_have_their_own_effect` | It now enables ids first. On a `legacy` wallet, 2 of its 8 commands succeeded in one run, where 0.2.1 paid all. A new test checks that each success has its own payment, and that the others fail with `possible_duplicate`. |
| `test_equal_drafts_that_draw_one_nonce_do_not_both_succeed` | It lost the case with a `--reference`, whose second draft was refused and [now counts as paid](../decisions/clients/client-idempotency-keys.md#what-remains-of-nonces). Its expected failure became an assertion of the lower balance; only wallets with ids have the fix. |
| `test_payout_upgrade.py`, `check_upgrade.py`, `old-stores.test.ts`†, `test_deal_of_an_earlier_version_is_not_repeated`, and the 0.2.0 cases of `test_payout_periods.py`† | No test finishes a real interrupted payout, or repeats a real key or deal, of an earlier version. They check only refusals and hand-built imports. The import command must restore this, including rows that 0.2.0 skipped. |
| "a stream without a token ends although one of two URLs always reports an exhausted quota" | The replacement has a timeout of 60 s instead of 3 s. With 3 s and no token, a status query still times out; it answers after 4.4 s. The delay is now bounded, not gone. |

## Restored checks

All pass.

| File | What the replacement had lost |
|---|---|
| `test_payout_restore.py` | That the stale run pays no row on the restored chain; a run that reconnects during the restore and ends while the chain is lower; a run with a checkpoint |
| `test_deal_lost_history.py` | A receipt between two lost blocks, after a restart and with a holder down |
| `test_concurrent_retries.py` | The pending status and the receipt of a cancelled nonce, from the deleted payout tests |
| `cluster-restore.test.ts` | A running stream that only empty pages had taken past the lock |
| `lost-receipts.test.ts` | A former expected failure: an intact receipt beside a URL that denies it and resets header queries |
| `silent-producer.test.ts` | A former expected failure, with its limit of 3.6 s. The replacement counted queries, and limited no submission's delay. |

## As strict, or without a subject

| Files | Verdict |
|---|---|
| `obligations.test.ts` | As strict, and it also rejects an outdated attempt. The seed numbers and step count are equal, but other actions give other sequences. Pruning and resets run in one variant instead of two, and never together with replays. |
| `test_payout_obligations.py` | As strict. Height and amount identify a receipt, since a period has one row for each recipient. Separate transfers now use the row's key. |
| `test_payout_model.py` | As strict, with more edits and options. It never edits an id. An abandoned row stays cancelled, so fewer sequences retry one. |
| `test_payout.py`, `test_payout_{identity,periods}.py`† | The old tests edited the reference, which identified the row. The new ones keep the id, and refuse every other edit with every option. An edited id is refused only with its results file; without it, the row is paid again. So is a row after a transfer under another key, which 0.2.1 refused. Both are the design's limit of one obligation under two keys. |
| `test_payout_{titles,subtotals,amount_column_units}.py`† | The control values replace the vocabularies. A total that was computed from the same wrong file passes. Legs with any title are refused. |
| `test_payout_{faults,busy_recipient,lost_history,pruned_history}.py`, `test_payout_{superseded_run,pending_leg,cache,amendment_after_conflict}.py`† | As strict: equal kill counts and timeouts, and exact balances. The races for a log entry have no subject. |
| `test_payout_{quota,query_quota,cache_query_quota,reconnection}.py` | Equal quotas, timeouts and row counts. The scan of wide cancellations has no subject. |
| `test_repeated_drafts.py`, the deal tests of `test_retries.py`, `test_deal_search_archives.py`†, the old `deals.test.ts`† | As strict for one key. The former expected failures pass because a shared signer uses one key twice, which is the fix. |
| `test_{uncertified_blocks,damaged_survivor,output_files,client_reads}.py` | The former expected failures keep their triggers, and their assertions are equal or stricter |
| `test_{fork_detection,voting_records,leader_faults,currencies}.py` | Equal assertions, or more |
| `test_{derived_data,disk_replacement,recomputed_results,recovery,retention,sharding,replaced_producers}.py` | Only the look-up or the set-up changed |
| `test_{disaster_sequence,membership,missed_recovery,request_limits,resource_limits,unreadable_snapshots}.py` | Unchanged, on `legacy` wallets. So these faults are not tested with keys. |
| `cluster-restore`, `lost-receipts`, `crashes`, `lying-producer`, `epochs`, `batch-progress`, `slow-link` | Otherwise as strict. A client that followed a restored chain must now stop. |
| `call-timeout`, `recovered-producer`, `disputed-headers`, `expired-submission`, `transient-archive-failure`, `confirmations` | Their outcomes are in `faulty-urls`, `streams`, `crashes`, `deals` and `currencies`†, with equal limits |
| The SDK's tests of stores, claims and fences† | No subject. Late transactions and racing workers are in `cluster-restore`, `payments`† and `obligations`. |
| `connection_limit_test.cpp`, `deal_search_test.cpp`†, `draft_planning_test.cpp`† | No subject. `chain_guard_test.cpp`† has the stop after a loss. |
| `PaymentTest.RetryAdoptsOnly*` | Deleted with the rule whose removal is the first finding |
| `RandomScheduleTest` | Equal assertions and seeds. It now decides with the product's `consumes_key` whether a receipt answers a submission, so it misses a bug in that function. |
| The simulator's checker, workload and scenarios, `rules_version_test.cpp`, `property_test.cpp`, `spec/`, `checker/test/{checker,full-history}.test.ts` | Additions. The new fault `ignore-generation` changes what each fixed seed draws. |

Not reviewed: the unit tests in `tests/payout`, the explorer's tests, fuzz targets, vectors and most support code.

## Arguments for limits

| Argument | Verdict |
|---|---|
| [Blocks on no reachable disk](../decisions/consensus/generations.md#limits-that-remain) | **Holds.** |
| [A rollback of every disk](../decisions/consensus/generations.md#limits-that-remain) | **Holds,** if the images include the start id files and their copies. A client is not the only possible witness: a monotonic counter outside the images would be one. |
| [The owner of a kept wallet](../decisions/consensus/generations.md#limits-that-remain) | **Does not hold.** The blocks are indistinguishable, but the entry names a choice that is safe for both. The generation can record the range of ids that uncertified blocks opened. Those wallets refuse new payments until a registrar signs their id and owner key. |
| [A block with custody from before the loss](../decisions/consensus/generations.md#the-model) | **Hard, not impossible.** Attestations can name the generation, and the recovery can give validators that number. |
| [One URL replays a lost chain](../decisions/clients/sdk-chain-head.md) | **Does not hold.** The client cannot tell the cases apart, but it need not answer. With three or more URLs, requiring two answers still tolerates a silent one; with two, it can fail with `answer_unconfirmed`. One URL could suffice if a read quorum signed the client's random challenge and its heads. An honest URL that reports an exhausted quota counts as unavailable too. |
| [One batch is paid on a lower chain](../decisions/clients/sdk-chain-head.md) | **Does not hold.** A producer that has confirmed its state as current can refuse a submission whose `known_block` is higher. The C++ client has `SendsNothingToAShorterChain`. |
| [The random reference of 0.2.0](../decisions/clients/client-idempotency-keys.md#what-remains-of-nonces) | **Holds.** The refusal pays nothing and names the outcome, so it is no wrong answer. |
| [Two drafts draw one nonce](../decisions/clients/client-idempotency-keys.md#what-remains-of-nonces) | **Holds for the conflict,** which is a right answer. **Does not hold for equal drafts,** which 0.2.1 told apart. A draft with a drawn nonce can answer a receipt of another transaction hash with `possible_duplicate`. The entry omits the concurrent retries above. |
| [A validator is ahead of reads](../bugs/api/validator-ahead-of-reads.md) | **Holds only for the certificate itself,** given that reads continue in a halt. The entry's own prototype fixes the reported height, so the bug stays open. A smaller fix: the validator reports `certified_height`, and a client that has seen it passes it to the read, which waits for it or refuses. |
| [A lying leader of 0.2.0 misdates blocks](../bugs/time/upgrade-after-corrected-clock-jump.md) | **Holds only for the header of a block that validators have locked,** which may be final. The test's blocks had no custody. The exemption could require that validators with over a third of the stake report a lock on the block or a descendant; that rule needs a model. Independently, a block of rules version 1 that becomes final after the upgrade can be dated by the bounds of its checked neighbours. |

None of these fixes was built.

## Second review

**By** another model reviewer who wrote none of the changes. It read the changes to existing tests from `9d6228ae` to `f47ff51a`, and those of `checker/`,
`tests/payout` and `tests/csv` since `f3f82d1e`. It built and ran no test, so every verdict comes from reading. It found no change that hides a known
loss or wrong answer. No existing seed number, timeout or rate changed, but new random choices change the traces of the keyed simulations, the ledger's property tests and the history checker.

### Made strict again

The review found these four less strict. Each fix has corrupted histories in `restore.test.ts` or `real-time.test.ts`. The fixes have had no independent review.

| What could pass | Fix | Remaining limit |
|---|---|---|
| A payout row that was reported as paid but never was. After any restore, every file was paid again before the only comparison of balances. | A dry run precedes each repetition, and `payouts` requires its `is_already_paid`. The repetition's own result would not do, because an interrupted run precedes it and could pay the row. | A file whose successful run overlaps the interval from the backups to the restore is exempt. |
| `unknown_account` for each key look-up of an existing wallet. `recovery` accepted the 404, and no check read it. | `negative-answers`, `staleness` and `permanent-answers` compare it with the wallet's opening, as for account queries. | One unknown wallet justifies the 404 of a whole batch. |
| A 404 for a genesis account, which `conservation` counted as a placeholder | The same checks treat a genesis account as opened at height 0. | |
| A premature `expired` of a transaction with an expiry time | A refusal has no height. So `permanent-answers` finds the first block, from the highest height released before the request, whose timestamp is above the expiry time. It must have been ordered before the answer. | A block that is ordered but not yet final justifies the refusal, as does an unobserved header once the expiry time has passed. Answers within 5 s of a clock fault are exempt. |

### Less strict

None of these fixes was built.

| Check | What can now pass | Fix |
|---|---|---|
| `tools` and `reported-gap`, for `bench` | Any failure of a run that a restore interrupts, even an earlier one. No run replaces it if its duration has passed. | Assert its report, and permit only `chain_mismatch` |
| The answers between a backup and its restore | Only 18 checks read them. `validity`, `single-payment`, `refusal-reasons` and `dates` are among those that do not. | None known without that branch's receipts |
| `payout_file_test.cpp`, `csv_reader_test.cpp` (of the deleted payout cases, only the names were read) | Short rows, split amounts, totals and units in titles, if `--count` and `--total` come from the same misreading. Version 0.2.1 refused many of them from the file alone. With true control values, the former expected failures pass. | None; this is the design |

### As strict

| Change | Verdict |
|---|---|
| The simulated client signs again after `wrong_generation` | The refusal is correct, and is accepted only for format 2 below a generation that the replayed chain has made final. The submission keeps its key and submit time, and must still get a receipt. `IdChecker` rejects a second use. This client does not test the product's: `bench` fails here, with an expected failure. |
| The simulated operator accepts `blocks_conflict` | `check_final_header` still fails if a kept block replaces a final one, and other warnings still fail. A false `blocks_conflict` would pass here. The cluster tests that recover without accepting it would fail. |
| The simulator's ledger checker and workload | Stricter: modes, cosigners' ids, the order of attempts and id proofs. In keyed runs, look-ups of ids replace a share of the other queries. |
| `resolution`, `refusal-reasons` | A new refusal counts only if the checker's own rules confirm its cause. `validity` now rejects an outcome that those rules skip. |
| `single-outcome`, `staleness`, `replay`, `statuses`, `statements`, `stream`, `evidence`, the checker's unit tests | Equal for nonces, and extended to ids. The rate of the old scenarios is unchanged. |
| Titles of legs and balance files | Stricter: every title is refused, whatever its words. `Balances in EUR` fails with `csv_invalid` instead of `currency_mismatch`. The expected failure for legs became an assertion. |
| `link_replaced` | The same trigger and event counts, with a more specific code |
| `spreadsheet_amount_test.cpp` | `12.5000` and JPY `5.0` are exact, and now accepted. An ambiguous KWD amount is refused instead of flagged. |
| The deleted tests of the payout log, names, revisions, caches, row table, cosigned legs and chain monitor (names only) | No subject. `payout_plan_test.cpp` names the cases of edited and removed rows. |
| `test_concurrent_retries.py`, `test_retries.py`, `test_wallets.py` | Stricter. They assert that the first three outcomes of the first review are fixed, except for equal drafts of an earlier version, which have an expected failure. |
| `test_idempotency_keys.py` | `--attempt` with `--nonce` is now valid, and tested in `test_retries.py`; with a key it is refused |
| `rollback.test.ts`, `lost-receipts.test.ts`, `omissions.test.ts` | Stricter: a lower chain pays nothing, and a new case keeps the stop at a receipt. The expected failures keep their assertions. The mutation of two transient refusals became that of the second answer. |
| `check_upgrade.py` | Stricter: it imports and finishes the interrupted payout, with exact balances |
| `recovery_test.cpp`, `id_store_test.cpp`, the reference model and vectors | Larger exact placeholder counts, a moved set-up, and entry counts |

Not reviewed: the strength of tests that are only new, and the checker's wire formats and HTTP client.
