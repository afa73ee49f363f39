# `--skip-paid` counted last month's salaries

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** February was interrupted and one salary was paid with `transfer`. The refusal listed that row and recommended
`--skip-paid`, which reported every row as `applied` with January's nonces and paid nothing.

**Cause.** The refusal searched the payments since the batch, and the option searched the whole history.

**Fix.** Both use one `ComparisonSet`. Bounding the search for existing payouts alone would have left a first run with
`--skip-paid`, so the option also never counts another payout's payments for a file with a name or extra columns. A refusal
recommends it only for payments that no payout counts. It lists up to four payments for a row and says if there are more, since an
older one used to hide the one that had paid the row.

One pair of intentions has identical bytes: an unnamed file without extra columns that has January's rows and one more is either a
merged list or February with a new employee. `--skip-paid` declares it the former.

**Test.** `test_skip_paid_counts_no_payment_of_an_earlier_period`, and [the obligation model](payout-obligation-model.md). The
tester's script passes once its February command has `--after 2027-01`, which its set-up now needs.

**Cost.** A merged file with a name or extra columns must lose its paid rows, or those columns. `--skip-paid` no longer implies
`--amend` or `--retry-failed`.
