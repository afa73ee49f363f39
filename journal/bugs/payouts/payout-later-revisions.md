# `v10` after `v9`, and combined markers, were paid again

**Found by.** A model tester of the clients.

**Symptom.** `v10` after `v9`, `v3` after `v1`, `Rev B` after `Rev A`, `Corrected INV-1 v2` and `Corrected 42` were paid beside their originals.

**Cause.** Three functions each derived one candidate, by removing one marker or decrementing one digit.

**Fix.** One function lists all references that result from removing up to three markers and lowering the revision by up to nine. One search compares them all.

**Test.** `test_later_revision_and_combined_markers_are_refused` fails without the fix. `ListsExactlyTheEarlierRevisionsOfTheSameOriginal` checks both directions for all small cases.

**Cost.** A dry run of 200,000 rows that all end in `v12`, after 200,000 payments, took 7.6 to 7.8 s instead of 1.1 to 1.4 s (two runs each, on a busy machine).

**Later.** `Corrected INV-1` after `INV-1 v2` was still paid. [Comparing stems](payout-reference-stems.md) fixed that for references of up to 16 bytes.

**Regression.** The search kept a bracket after a leading marker, so `Corrected (INV-1` was paid after `INV-1`, as a model tester of the fix found. It now tries both
forms (`RemovesBracketsAfterALeadingMarker`).
