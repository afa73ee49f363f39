# A payout read a column of percentages as money

**Found by** a model tester of the clients.

**Symptom.** A dry run accepted 60 and 40 below `Amount (%)` as a total of 100.00.

**Cause.** Column names are compared without punctuation, and the check for units reads only words and currency symbols.

**Fix.** A percent sign in the amount column's name is a `currency_mismatch`, unless `--column` has it too, as in `--column 'amount=Total with 19% VAT'`.

**Test.** `PayoutFile.RefusesAnAmountColumnOfPercentages`.
