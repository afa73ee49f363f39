# Ordinary spreadsheet files were refused

A model tester of the paying commands listed a title with two dates, a quoted two-line note, the column `Recurrence`, `Amount (€)`
and `₱56.00`.

**Cause.** Dates counted as numbers, any quoted numbers as a hidden row, and parts of words as currency names. Few symbols were
known.

**Fix.** Dates and times are exempt, a hidden row must have the fields before its column, and the sender's symbol is valid
everywhere. The digest of extra columns still omits the values that 0.2.0 accepted in a column such as `Recurrence`, so recorded
payouts are found.

169 generated variants of a payout, a legs and a balance file gave no wrong amount. Exponents, extra columns in a legs file and
grouped digits in a balance file are refused on purpose.

**Test.** `PayoutFile.ReadsOrdinaryFiles`.

**Cost.** None.
