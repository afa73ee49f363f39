# Three kinds of revised reference were paid again

**Found by.** A model tester of the payouts.

**Symptom.** `Corrected PO-12A`, `Fees Acme Inc. v2`, and the revision of a row of a late amendment were paid beside their originals.

**Cause.** Only one candidate for the original was searched, and not among the late payments.

**Fix.** A second candidate is searched, and every search includes the late payments.

**Test.** `test_revision_of_a_reference_that_ends_in_a_letter_or_period_is_refused` and `test_revision_of_a_late_amendment_is_refused` fail without the fix.

**Cost.** One recipient's `2027-R02` is refused after its `2027-R01`, since `INV-1-R02` has the same form.
