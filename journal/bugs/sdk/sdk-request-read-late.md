# A reused request object was read after the call had returned

**Found by.** A model tester of the SDK saw it once on 0.2.0. The test below reproduces it.

**Symptom.** Two calls with one object, modified in between, both reported `applied` for one payment.

**Cause.** `pay`, `payBatch`, `payAtomically`, `issue` and `redeem` read fields after an `await`.

**Fix.** Each copies its request, with the legs, cosigners and bytes, before the first `await`.

**Test.** `sdk/test/cluster/restored-stores.test.ts`: "a request object that the caller reuses".

**Cost.** One copy for each request.
