# A file with `Amount` and `Amount (%)` could not be paid

**Found by** a model tester of the fixes. The refusal advised `--column amount=NAME`, which gave the same refusal.

**Cause.** Column names were compared only without their punctuation.

**Fix.** An exact name selects its amount column first. Without the option, the file is still refused.

**Test.** `ExactNameSelectsOneOfTwoAmountColumnsThatDifferInPunctuation`.
