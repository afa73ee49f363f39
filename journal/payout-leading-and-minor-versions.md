# Revisions with a leading or minor version are paid again

**Found by** a model, during the work on [reference stems](payout-stem-regressions.md).

**Symptom.** With another amount, `v2 INV-1` is paid after `INV-1`, `Rev 1-b` after `1`, and `Invoice 2027-0123 v1.2` after `Invoice 2027-0123 v1.1`.

**Cause.** `v2` is a marker only at the end. `Rev 1-b` does not look up the stem `1`. The ledger has only the hash of a long reference, and a row does not enumerate lower minor versions.

**Open.** No fix has been tried. `--amend` avoids the second payment. `FindsTheOriginalOfALeadingOrMinorVersion` has the expected failures.
