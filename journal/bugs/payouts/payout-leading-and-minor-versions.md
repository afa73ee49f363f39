# Revisions with a leading or minor version were paid again

**Found by** a model, during the work on [reference stems](payout-stem-regressions.md).

**Symptom.** With another amount, `v2 INV-1` is paid after `INV-1`, `Rev 1-b` after `1`, and `Invoice 2027-0123 v1.2` after `Invoice 2027-0123 v1.1`.

**Cause.** `v2` is a marker only at the end. `Rev 1-b` does not look up the stem `1`. The ledger has only the hash of a long reference, and a row does not enumerate lower minor versions.

**Fix.** A row looks up all three. A leading version stays in the stem, and counts only for the same recipient, because `V02-2027` and `V2 Rent 2027` may start with a serial number.

**Test.** `FindsTheOriginalOfALeadingOrMinorVersion` fails without the fix. `LeadingSerialNumberOrWeekIsNoVersion` covers ordinary references.
