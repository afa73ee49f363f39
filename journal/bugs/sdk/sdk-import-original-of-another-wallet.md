# The SDK timed out on an imported key whose original was not the wallet's payment

**Found by** a model tester who followed other testers' leads.

**Symptom.** A wallet imported a key with another wallet's transaction as its original. Each call with that key timed out. By the code, a producer that sent that receipt would have had it returned as the key's payment.

**Cause.** Producers omit such an original, which the SDK treated as an invalid response. It checked neither the original's signers nor its outcome.

**Fix.** An original counts only if the wallet sent or cosigned it, and it applied. Otherwise the key is `idempotency_conflict`, once two producers have shown nothing better. The other rows of a batch continue.

**Test.** "does not count an imported original that another wallet signed, or that failed" in `imports.test.ts`. **Cost.** None.
