# Test of the reports of keyed commands, and of page reads in jobs

**By** a model tester who wrote none of the changes. It ran clusters of four producers as processes.

| Trigger | Count | Result |
|---|---|---|
| 14 keyed commands, direct or drafted before or after the key became cancelled, aborted, paid, failed or corrected | 240 cases | Exit code 0 exactly where the operation had its effect |
| The same states, through the SDK and Python | 36 and 18 calls | The key's state, or a conflict |
| Deals after a cosigner's abort, cancellation or failure, in both orders of the rows | 14 commands | No cancellation or abort of a cosigner as the sender's outcome |
| Repeated revocations after a change of the file alone | 6 tokens | Every holder refused each |
| `examples/reconcile.py`, given a token, with reservations, payments to oneself and periods without entries | 13 statements | It accepted the 12 right ones, and refused the edited one |
| Lines above a payout's header | 12 files | Each number after "Currency" was refused |
| Ids with up to 7 failed attempts and `id_cache_mib` 0 or 1: look-ups, and batches with timeouts from 1 ms. 34 kills, pauses and erased disks, and 1,328 disconnects | 3 runs, 51,900 ids | No used id was `unknown`, or had an earlier attempt or another state. The recipient's balance was exact. |

**Fixed, after an earlier tester had found them:** [removed approvals](../bugs/commands/cosigner-key-removed-approvals.md) and [streams without an archive](../bugs/commands/stream-ended-without-an-archive.md). Nobody else has tested these two fixes.

**Seen, and left.** A drafted `cancel-nonces` whose range has a used nonce after its first fails with `invalid_fields`. It has no effect and exits with 1, but its advice to submit the file again cannot help.

**Not tried:** slow disks under page reads, and the client's timeout for an outdated bootstrap endpoint, whose change it only read.

| Altered test | Verdict |
|---|---|
| `test_pruned_history_is_served_by_archives` | Stricter: it only gained steps and assertions |
| `test_controls`, `test_deals`, `test_token_distribution`, `test_python_package`, `PageReadsTest` | These changes only added tests |
