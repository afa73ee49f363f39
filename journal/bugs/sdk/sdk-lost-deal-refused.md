# A wallet refused a deal that a restore had lost

**Found by.** A model's reading of the [fix of the deal cursor](sdk-lost-deal-cursor.md). The test below reproduces it.

**Symptom.** The deal failed with `possible_duplicate` until the wallet restarted.

**Cause.** The search kept the deals above the anchor, whose loss the store does not detect.

**Fix.** Each search discards them, and reads those heights again.

**Test.** `restore-before-anchor.test.ts`: "sends a deal whose first execution its search has read".
