# The last fixes of restores, downloads, streams, drafts and payouts

A model tester who wrote none of the changes tested them for under ten minutes, on real processes with four validators.

| Change | Tried | Result |
|---|---|---|
| Holders attest no kept start with a higher number | Three consecutive restores that keep every earlier start, two with `--keep-block`. One choice between conflicting chains | Each generation started. Payments kept their heights, and the audits passed |
| | Two recoveries below a kept future generation, one with `--keep-block` | Both stayed pending. The one that was repeated with a higher `--view-floor` started, and its kept wallet was retired |
| A download follows a new run | 386 downloads during 22 restarts of the shipper, after a restore. The original race | All were complete, and reached the height that was shipped at their start. The race passed |
| Streams wait for an archive | Two streams and a webhook with retention, no archive and over 1,100 blocks | Nothing was pruned, and each reached the first payment |
| | Two removals of an archive after pruning | Both were deferred, so no pruned chain without archives was tested |
| Concurrent proofs of senders | 80 statuses of 40 senders through one URL: direct, with jitter, 30% failures, three permanent failures, and `close()` | The statuses equalled those from all URLs, or the call failed within 4.5 s at a timeout of 4 s. No later query, and no unhandled rejection |
| `draft_mismatch` | Six combinations of keys and orders, with every step repeated | Five deals applied once. The documented combination was refused |
| Payout ids of 0.3.0 | The earlier tester's 33 combinations of id form and progress | No debit exceeded the file's total. A file with `1,042` resumed from its results |

## Findings

- A backup [omits the headers that are only in `replacements`](../bugs/backup/backup-omits-header-replacements.md). That explains the incomplete backups of an earlier test. It is open.
- A recovery below a kept future generation ends with `timeout`, whose message suggests a restarted validator. Only the holders' logs name `--view-floor`.

## Altered tests

| Test | Verdict |
|---|---|
| The tests of the view floor's margin | Removed with the rule that they covered. The bug that it had fixed is an expected failure again |
| `KeptAccountIsRetiredAfterAFutureViewFloor` | Stricter: its floor is closer to the earlier one |
| `test_pruned_history_is_served_by_archives`, `test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export`, and the due time in `controls.test.ts` | These changes only add checks |

The simulator and the sanitizers were not run.
