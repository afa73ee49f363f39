# Review of the fixes since `f0f3f5e`

> Later: SDK stores now [fence each other](../decisions/clients/sdk-idempotency-store.md#fencing), [mistyped names](../decisions/clients/payout-repeats.md#mistyped-names) are detected, and every holder guards [removals](../decisions/ordering/custody.md#removals).

2027-01-08, by someone who wrote none of them. I ran the 19 reproductions of lost history, wrong answers, payouts, environment faults and
unread responses once each at `cbb397c`, at a load average of 32 to 87. All passed. I then tried other cases of each kind, read the
code that [the survey](../decisions/faults/faulty-member.md) had left out, and compared every changed test with its predecessor.

## Faults found and fixed

| Fault | Evidence | Fix |
|---|---|---|
| Holders could be replaced faster than the new ones got the history | Simulator: after the second of four replacements, the first new holder had 594 of 2,390 blocks, which left two copies | Producers defer such a change |
| Each `wrong_key` refusal walked the sender's nonce tree | 2,000 rows took 4.6 s of the protocol thread, and the producer answered `not_ready` | The refusal reads only the key: 10 ms |
| A cancellation beyond the listed ranges got `awaiting_finality` for as long as there was a tail | Its author's note | An exact range query |
| An accounts query counted neither tree leaves nor omitted ranges | By reading: 687 walks of a full tree at 2.3 ms each | Both count |
| A holder that claims an index and serves nothing kept all others from recomputing theirs | Simulator: not ready after 60 s | It is disregarded after 5 s |
| `Payroll in €`, a mapped column `Net €`, and by reading a column of `£` or `Amounts in cents`, were taken as dollars | Dry runs exited with 0 | Refused |
| A new SDK store paid a key again while the first payment was pending | A rerun with one more row, during a stall, made four payments for three keys | It waits for the finality of a pending nonce that it did not reserve |
| `--name jan_2027` after `Jan-2027` paid every row again | Exit code 0 | Case and separators do not count |

Options for the holders:

| Option | Verdict |
|---|---|
| A new holder attests nothing until it has the history, as in `f0f3f5e` | An empty disk does not say whether it is new or replaced, so this [excludes a replaced one for days](../decisions/storage/history-readiness.md) |
| It does not attest the block that removes a holder | Safe, but an operator's mistake then halts all payments |
| A warning in the review | Existed. It needs `--status-urls`, and is as old as the draft. |
| **Admission refuses the change, retryably** | Chosen. Payments continue. It trusts heartbeats, and a faulty producer can still order a change that governance has signed. |

For names, an edit distance would be a guess: `2027-01` and `2027-02`, or `Jun` and `Jul`, are different payrolls with equal rows. A second
confirming option would be in every payroll script, and so protect nobody. Any other mistyped name therefore still pays again.

A wrong guess: I expected invalid cancellations to stall a producer too, and measured 7 ms for 2,000. An idle chain has no tail, which
skipped the walk. I also suspected that a snapshot could omit subtrees of a nonce tree, and that a proof could omit the requested nonce.
Both are checked.

## The rest of the survey

These rows rest on reading the code.

| Table or queue | Bound | One member or client can |
|---|---|---|
| Snapshot transfers | One for each holder, round-robin, 10 s idle | Take its share of 400 MB/s |
| Snapshot download | A minimum rate, a size limit and a ban for the epoch | Waste one download and one load |
| Results requests, custody challenges | 32 and 3 for each holder, off the protocol thread | Fill its own quota |
| Claims of stored heights | 1,024 ranges | Inflate a copy count by one; keep a lost block from counting as lost, which blocks readiness but not finality |
| Hand-over batches | One queued for each peer, ignored after an invalid one until it reconnects; one read at a time | Delay others' catch-up, for which peers have no fair order |
| Old headers | One read for each peer, 200 a second; a random source after 1 s | Delay a repair |
| Client submissions, queries, confirmations | A share for each token | Fill its share |
| Unread responses | 128 MiB; the largest backlog is disconnected | Lose its connection |

Open:

- **Nonce trees have no limit for the whole chain.** 763 wide cancellations from each of ten wallets took a producer from 30 to 583 MiB at
  `cbb397c`. A proof of one such account took 0.1 s, partly on the thread that commits blocks. [Limits](../decisions/ledger/nonce-tree.md#limits-on-growth) followed.
- A leader that keeps finalizing can fill the holders' disks with forks. [A limit](../decisions/faults/abandoned-forks.md) followed.
- Messages have no general rate limit. A replayed governance survey costs a signature check each time.
- Two SDK stores that send keys in different orders, before either is pending, can pay one key twice.

## Changed tests

I read every hunk that removes or changes a line in the 113 modified or deleted test and checker files between `f0f3f5e` and `cbb397c`.

| Test | Strictness lost | Now |
|---|---|---|
| `NewArchiveAttestsOnlyOnceItHasTheHistory`, `JoiningHeightTest` | Nothing tied a change of holders to their history | `HolderRemovalTest`. A new holder still attests new blocks without history, by design. |
| `test_runs_killed_at_random_points_pay_each_row_once` | No killed run had default options | Two of three files have them |
| `test_file_edited_after_a_partial_run_is_refused_until_it_amends` | Amended only with `--allow-repeats` | Both forms |
| `test_payouts_leave_one_random_nonce_and_two_nonce_ranges` | The two ranges went with the random nonce | Checked again |
| `KeepsRunsOfConsecutiveNoncesOnOneProducer` | Its successor allowed duplicate sends | It checks the total |
| Fuzz target `block_record` | Covered only the new format | `unpacked_block_record` |

The others are as strict as before, or changed with a documented behavior. Two of the history checker's rules are weaker for such a reason:
`replay` cannot compare the nonces that a proof omits, and the halt checks ignore timestamps while a clock is wrong. I did not run the
mutation tests.
