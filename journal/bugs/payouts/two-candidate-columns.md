# The wrong of two columns was paid

A model tester of the paying commands found that `Amount,Payment Amount` and `Recipient,Wallet Address` silently paid the first.

**Cause.** Only names that matched the same pattern conflicted.

**Fix.** Each row compares the selected column with all other candidates, and a plain id with an address in any column but the
sender's. A difference refuses the file. The error names the column that earlier versions paid, and selecting it gives the
recorded identity. The change only refuses files or accepts refused ones, so no accepted file has another identity. 87 sample
files that 0.2.0 paid were all `is_already_paid` afterwards.

**Test.** `PayoutFile.RefusesTwoCandidateColumnsThatDiffer` and `KeepsTheDigestsThatPayoutLogsHave`.

**Cost.** Such files need `--column`.
