# A test of stale reads from one survivor, and of commands with one replica

A model tester who wrote none of the changes tested `28303dff` and `775fb89e` on real processes, and found no new bug.

## Stale reads

[The fix](../bugs/api/erased-holders-hide-an-epoch-from-stale-reads.md) held in five halted clusters of four to seven holders. Each had one survivor, one to three other holders that were erased or restored from epoch 0, and one to three membership changes.
All 15 balances and 5 statuses had the last payment, within 4 s. Four of five statements failed with `answer_unconfirmed`, as documented for a single holder.

In three running clusters, one holder had a lost hand-over about 160 blocks above the current chain. No stale read showed the lost chain.
That proves little: in the two runs that tried it, a command from before the client's rule for hand-overs did not either. So the fix's stated cost was neither reproduced nor refuted.

`test_client_leaves_the_hand_over_of_a_lost_chain` only gained a read and an assertion, so it is as strict as before.

## One replica

Ten commands of 0.3.0 and of 0.4 ran against a cluster of 0.3.0, with one replica and with two. The seven that worked with one replica in 0.3.0 still work.
`payout`, `key rotate` and `wallet import` timed out in 0.3.0, and are now [refused](../bugs/api/payout-waits-for-a-second-replica.md) within 0.1 s. With two replicas, all ten work in both versions.
Both versions refuse a single address in `--endpoints` for four producers. The check of a draft's changed key was only read: it needed two proofs in 0.3.0 too.

## Expected failures

Both triggered in three of three runs, at a load average of over 60 on 32 cores.

- `test_only_holder_answers_within_a_timeout_of_1_second_after_a_membership_change`. The read succeeds with 0.3.0, so the [rule for hand-overs](../bugs/api/client-takes-lost-handover.md) added this limit. Without a membership change, five of five reads succeeded.
- `test_running_client_with_endpoints_follows_replaced_holders`. A client without `endpoints` follows the same four replacements.

## A benchmark across a restore

An [earlier check](independent-check-of-0.4.md) saw a `bench` with unresolved transfers. Its log lacks the report's `events`, so the case was repeated.

| Interruption after 4 s | Runs | Unresolved | `chain_mismatch` events |
|---|---|---|---|
| A restore that loses blocks | 2 with nonces, 1 with random keys | 2,111; 2,102; 1,108 | The same numbers |
| A restart | 1 with nonces, 1 with random keys | 0 | 0 |
| A restore that loses blocks, with `--protocol http` | 1 | 0 | 0 |

So the [documented stop](../../docs/use/client-library.md#restores) explains every unresolved transfer. After each run, a new `bench` resolved everything, and the audit passed.
The HTTP run did not notice the restore: it exited with 0, and counted the receipts of lost blocks as `finalized`.
