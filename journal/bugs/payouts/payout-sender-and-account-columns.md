# Columns of the payer and of the account were ignored

**Found by.** A model tester of the payment commands. Its file with `Account ID` was lost, so that case is a reconstruction.

**Symptom.** Rows with another wallet under `payer` or `from_account` were paid from `--from`. With `Payee ID,Account ID`, the payee's number was paid
as a wallet.

**Cause.** Only `sender`, `from` and two names with "wallet" were compared with the paying wallet. `Account ID` was never a candidate for the recipient.

**Fix.** Any word for the payer, alone or with words for an account, is compared. `Account ID` contradicts a recipient column that names a party.
Beside `recipient` or `wallet` it stays an extra column, since it is commonly a number of the payer's books, unless it has an address.

**Test.** `PayoutFile.RefusesAnotherWalletUnderEveryNameOfTheSender` and `RefusesAnAccountIdThatDiffersFromAPartysId` fail without the fix.

**Cost.** A `Payer ID` with numbers of another system needs `--ignore-column`.
