# A corrected file with `rev 2` in its references was paid again

**Found by.** A model tester of the payouts.

**Symptom.** An unnamed file with other amounts and the references `INV-1 rev 2`, `Corrected INV-1` or `Salary January v2` was paid in full after its original.

**Cause.** A marker had to be one final token after a digit.

**Fix.** It may have a number or letter of its own, precede the reference, or follow any text. `v2` is also compared with `v1`.
A rule without words, that any prefix may be the original, was rejected: it refuses `2027-01 bonus` after `2027-01`, and needs one search for each prefix.

**Test.** `test_revision_of_a_paid_reference_is_refused` fails without the fix.

**Open.** Unknown markers, and `INV-1b` after `INV-1a`, which may be an instalment, remain the known issue of two edited fields.
