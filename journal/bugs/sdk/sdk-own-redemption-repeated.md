# An issuer's redemption from its own wallet executed twice

**Found by.** A model tester of the clients.

**Symptom.** Two keys with one `reference` and amount both redeemed. `supply redeem` refused the same repeat.

**Cause.** The search and the lock each exempted an operation without a cosigner. That rule is meant for atomic transfers only.

**Fix.** Both use `isOwnDeal`, which includes every redemption.

**Test.** `deals.test.ts`: "includes a redemption from the issuer's own wallet".

**Cost.** An intended repeat needs `allowDuplicate`.
