# The SDK paid again what a leg had paid

**Found by.** A model tester of the clients.

**Symptom.** After `transfer --legs` with a reference, `pay` with a leg's recipient, amount and reference was applied. So was `payAtomically` with a leg that `transfer` had paid.

**Cause.** The index of other programs' transactions had an atomic transfer only as a whole.

**Fix.** Each applied leg that debits the sender is indexed as the equal plain transfer, and a request's own legs are looked up by the same keys.

**Open.** A leg that the wallet only cosigned has another wallet's nonce, so only the statement lists it. The search for deals could find it, but was not tried for plain payments:
each process that pays with its own `reference` would read its whole statement, need an archive, and [time out under a quota](sdk-long-statement-under-quota.md).

**Test.** `deals.test.ts`: "has a leg that its sender pays again only with allowDuplicate", "has no leg that its sender has paid", and the expected failure "has a leg that its cosigner does not pay again".

**Cost.** One more record for each such leg.
