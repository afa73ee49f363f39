# Subtotal rows were paid, and three smaller misreadings

**Found by.** A model tester of the clients.

**Symptom.** Only the first supplier's subtotal was refused. Once that was removed, all others were paid. A first row "Batch total" was paid too. So were
`USD.50` as 0.50, a `Payee ID` beside another `Wallet number`, and a legs file, wholly from `--from`.

**Cause.** A labelled row was compared only with the sum of all rows before it. The other inputs had no check.

**Fix.** A labelled row is refused if it is the sum of any number of unlabelled rows directly above it, or of all those directly below it. A point after a
code is ambiguous. Any column of wallets can contradict the recipient, and a column of senders must have the paying wallet.

**Test.** `test_payout_subtotals.py`, `PayoutFile.RefusesTheTotalOfAnyGroup` and `RefusesAnotherSenderOrWalletAndAnAbbreviationBeforeDigits`.

**Cost.** 8 bytes of memory for each row. A payee with "total" in its name is refused if its amount happens to be such a sum.
