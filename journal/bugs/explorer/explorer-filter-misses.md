# The filter reported false misses

**Found.** A model tester saw in a browser that the hexadecimal form of a text reference, and a mistyped address, gave no match.

**Cause.** The filter compared only the displayed text.

**Fix.** It also compares the reference's bytes, and refuses an address with wrong check digits.

**Test.** `explorer-accuracy.test.ts`, in Chromium.

**Cost.** None.
