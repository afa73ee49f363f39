# The explorer showed a failed leg in the wrong currency

**Found by.** A model tester of the clients.

**Symptom.** A leg of 12.50 USD that failed with `currency_mismatch` was shown as 1,250 JPY in 4 of 40 loads.

**Cause.** The page took the currency of whichever of the leg's two accounts was read first.

**Fix.** It takes the sender's, and the recipient's only if the sender cannot be read and the leg was applied. Otherwise it shows minor units.

**Failed attempt.** The first fix took the recipient's for a failed leg too. A model tester with a token for the recipient alone saw 12.50 USD as 1.250 KWD.

**Test.** `sdk/test/cluster/explorer-accuracy.test.ts`: "a leg between two currencies". Its first version delayed no request, since its
URL pattern missed the `?` that the page appends.

**Cost.** The leg waits for both answers.
