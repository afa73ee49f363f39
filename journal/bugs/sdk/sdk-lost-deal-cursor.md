# The deal search skipped a deal below a cursor that a restore had lost

**Found by.** A model tester of the SDK.

**Symptom.** A wallet searched its statement and lost its connection, and a restore lost the last entries. The other party applied a deal
on the restored chain, and the wallet applied it again.

**Cause.** The search's cursor was above the anchor. The restored chain had the anchor, so the wallet kept the cursor.

**Fix.** The cursor advances only up to the anchor's height. Its loss therefore implies that of the anchor, which discards it.

The deals above the anchor are [discarded too](sdk-lost-deal-refused.md).

**Test.** `restore-before-anchor.test.ts`: "refuses a deal that was applied below a lost statement cursor".

**Cost.** The next search reads the entries above the anchor again.
