# Repeating an applied issuance threw `currency_invalid`

**Found by.** A model tester of the SDK's fixes.

**Symptom.** After a scoped issuer gained a second currency, the same key, fields and store threw.

**Cause.** The current roles were checked before the store was read.

**Fix.** A key that the store has skips the check. Other fields still cause `idempotency_conflict`.

**Limit.** A store that lacks the key still throws, and needs `minorUnits` alone, as the error says.

**Test.** `confirmations.test.ts`: "a repeated issuance returns its outcome".
