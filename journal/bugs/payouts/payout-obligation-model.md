# Testing payouts against hidden obligations

`test_payout_model.py` puts a debt's id into its amount and counts payments, so it cannot tell January's salary from February's.
It passed on 0.2.0. `test_payout_obligations.py` keeps the ids out of the rows: four periods have equal rows, and each payment is
attributed to the period whose command made it. Its operator reads each error, checks only the payments that it lists, and takes the
advice. Runs are killed, sorted, edited, cancelled and mistyped, and rows are paid by `transfer`, with their own nonce, or as legs.

It asserts that no obligation is paid twice, that each success cites the obligation's own nonce, that a refusal moves no money, and
that an ordinary payroll needs no override. On 0.2.0, 51 of the first 54 seeds failed, before the step that runs the next period early was added:

| First failure | Seeds | Triggers seen in the traces |
|---|---|---|
| Paid twice | 31 | Legs, a row's own nonce, another spelling, `--amend --allow-repeats` |
| The paid file is not recognized | 9 | |
| The advice leads to no success | 7 | An unnamed second period, for which the message offered only a name |
| Success with another period's receipt | 3 | `--skip-paid` |
| A cancelled row was paid | 1 | |

Pending transactions, concurrent runs and restores need exact timing or their own cluster, and have fixed tests in
`test_payout_identity.py` and `test_payout_cache.py`.

With the fixes, seeds 0 to 101 passed.
