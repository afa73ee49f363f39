# The stricter checks of rows and references refuse ordinary files

**Found by.** A model tester of the payouts.

**Symptom.** Newly refused: `7,800,1.- Sueldo` despite `--integer-amounts`, `1;8;20;` under `id;recipient;amount;reference;`, and `Room R13` with `Room R14` after `Room R12`.

**Cause.** Regressions of the checks for [text after a terminator](payout-text-after-amount-terminator.md), [short rows](payout-trailing-delimiter-hides-short-row.md) and [two revisions](payout-two-revisions-of-one-reference.md). Each input has the form that its check refuses.

**Open.** No fix was attempted. The checks stay, because they prevent wrong payments.

**Test.** Expected to fail: `AcceptsANumberedNoteOrAnEmptyLastField`, `test_two_serial_numbers_after_the_letter_r_are_no_revisions`.
