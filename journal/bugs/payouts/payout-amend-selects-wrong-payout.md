# An unnamed `--amend` selected an unrelated payout

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** A paid file with edited amounts amended the latest payout, which had paid nothing, and was paid again. February's
file amended January, and its rows were reported as paid.

**Cause.** Without a match, the command fell back to the latest payout. With one, it ignored the payouts whose rows no receipt
shows.

**Fix.** The fallback is deleted. A payout is selected only if receipts exclude all others and the file has no extra column.
Otherwise the user gives its name, or the new `--payout-nonce`.

Two intentions remain byte-identical: January's file with a forgotten row, and February's edited file if February never reached
the log, both without a name and extra columns. `--amend` states that the payout exists, so it means the former.

**Test.** `test_amendment_never_selects_a_payout_without_evidence`.

**Cost.** More unnamed amendments need one option.
