# A failed issuance hid the outcomes of its block

**Found.** A model tester saw in a browser that a block with an issuance to a missing account listed nothing.

**Cause.** The look-up of that account's currency failed the whole table.

**Fix.** Such a row shows minor units.

**Test.** `explorer-accuracy.test.ts`, in Chromium.

**Cost.** None.
