# A labelled payment hid the totals row above it

**Found by.** A model tester of the clients.

**Symptom.** `Batch total` or `Total` was paid above rows of which one had a text such as `Total Produce`, and below the rows of a supplier `Total`.

**Cause.** Two state machines tracked one heading each, for unlabelled and for labelled rows, and a row of the other kind reset them. The digest of the labels omitted their columns.

**Fix.** One rule replaces both: every labelled row waits for the running sum at which the rows below it add up to its amount. The digest covers the column indexes.

**Test.** `NoCombinationOfLabelledPaymentsHidesATotalOrIsRefused`, which tries all 256 labellings of four payments, and `EqualLabelsInDifferentColumnsAreDistinct` fail without the fix.
