# A genesis balance of `2,500 USD` was read as 2

**Found by** a model tester of the operator's tools.

**Symptom.** Below `wallet,registrar,public_key,balance,note`, the row `1,0,KEY,2,500 USD` opened a wallet with 2 minor units.

**Cause.** The check for a split amount required a next field of only digits.

**Fix.** It classifies the text after the number with the function that payout files use.

**Test.** `test_balance_file_has_one_reading` fails without the fix.

**Cost.** A note such as `500 shares` directly after the balance needs semicolons as delimiters.
