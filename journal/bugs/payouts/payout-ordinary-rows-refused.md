# The stricter checks of rows and references refuse ordinary files

**Found by.** A model tester of the payouts.

**Symptom.** Newly refused: `7,800,1.- Sueldo` despite `--integer-amounts`, `1;8;20;` under `id;recipient;amount;reference;`, and `Room R13` with `Room R14` after `Room R12`.

**Cause.** Regressions of the checks for [text after a terminator](payout-text-after-amount-terminator.md), [short rows](payout-trailing-delimiter-hides-short-row.md) and [two revisions](payout-two-revisions-of-one-reference.md). Each input has the form that its check refuses.

**Fix.** The option now covers [a numbered note](csv-second-readings.md), and [serial numbers](payout-reference-stems.md) of other recipients are paid. The short row stays refused: it may pay 8 to wallet 1.

**Test.** `IntegerAmountsAcceptsANumberedNote` and `test_two_serial_numbers_after_the_letter_r_are_no_revisions` fail without the fix.
