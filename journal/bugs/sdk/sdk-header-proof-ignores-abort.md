# A stream ignored its abort while it proved a header

**Found by.** A model tester of the SDK's fixes.

**Symptom.** About 930 requests followed the abort, for a disputed cursor that was 1,000 blocks old.

**Cause.** `#fetchVerifiedHeader` did not get `signal`.

**Fix.** It checks `signal` before each page of headers, and before it repeats the second registry query.

**Test.** `disputed-headers.test.ts`.
