# Balance and genesis account files were misread

A model tester of the paying commands and one of the operator's tools found that `1,250` opened a wallet with 1, and a row in JPY
opened in USD.

**Cause.** The reader dropped unlisted columns, and `registrar` accepted `000`.

**Fix.** Unlisted columns and titles get the currency check of payout files. A row is refused if a split could have moved a number
into an unlisted column, and `registrar` is exactly 0 or 1. Refusing all unlisted columns would have refused ordinary notes.

**Test.** `InputFileTest` in `test_arguments.py`, which fails on 0.2.0.

The second tester's script expected other error codes, so its copy was changed to accept `currency_mismatch`.

**Cost.** A short number directly after the balance needs another delimiter than the comma.
