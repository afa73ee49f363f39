# Two revisions of one reference hid each other

**Found by.** A model tester of the payouts.

**Symptom.** After `INV-1`, a file with `Corrected INV-1` and `Corrected INV-1A` to two other wallets was paid, a regression. `Rev B` after `rev a` was paid too.

**Cause.** Two rows with a common candidate counted as sharing a reference. The case of a revision letter was not varied.

**Fix.** The rows' own references decide whether they share one, and both cases are searched. `INV-1a` and `INV-1b` to other wallets after `INV-1` now need `--allow-repeats`, as each alone did.

**Failed attempt.** Without line numbers, the candidates of one row shared its reference, so `INV-1 v2` to another wallet was paid.

**Test.** `test_two_revisions_of_one_reference_to_other_recipients_are_refused` and `ListsBothCasesOfARevisionLetter` fail without the fix.

**Later.** `Rev 2` after `Rev. 1` was still paid. [Comparing stems](payout-reference-stems.md) fixed that, and replaced this search.
