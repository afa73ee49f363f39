# A payment in flight during a restore of the cluster was paid twice

**Found by.** A model tester of the clients.

**Symptom.** A payment awaited its signer while a restore lost the claim of its window. A second store paid the key at nonce 0, and
the first then executed it at nonce 65536.

**Cause.** The [anchor](sdk-store-after-cluster-restore.md) was checked before the reservation and after the outcome, but not before a
submission. No store fences a window without a claim. In a wallet's first window, the anchor also preceded the claim.

**Fix.** A batch of requests is sent only if a check that has just ended, or that started within the last second, has found their
view's anchor on the chain. A view whose anchor is lost is discarded, and its calls start again. The anchor covers each new claim.

**Failed attempt.** The first version sent the requests of calls that had timed out during the check.

A transaction that has already left the SDK has [its own entry](sdk-lost-transaction-delivered.md).

**Test.** `cluster-restore.test.ts`: "does not send a payment in flight".
`batch-progress.test.ts`: "sends no row that times out".

**Cost.** A submission more than a second after the last check waits for an account proof and up to two header queries, which a silent
producer delays by `attemptTimeoutMs`. A claim that needs no fence costs one more anchor.
