# The SDK's search missed three kinds of repeated deal

**Found by.** A model tester of the SDK, in the [search for applied deals](sdk-repeats-applied-deal.md).

**Symptom.** A deal executed twice if it was sent again with a new key from the same store; by a wallet that is no party and whose token covers a party other
than the first cosigner; or by its only debited wallet after a broker.

**Cause.** The search ignored the wallet's own transactions, tried one statement only, and ran only for a request with a cosigner.

**Fix.** It counts the wallet's own cosigned operations. It reads the statement of the first party that the token covers, or else the wallet's own. It runs for each
atomic transfer or redemption with the caller's reference. Two equal operations conflict if either has a cosigner.

Overlapping attempts, omitted entries and tokens that cover no party have [their own entry](sdk-deal-search-incomplete.md).

**Test.** `deals.test.ts`: five cases failed without the fix.

**Cost.** An atomic transfer or redemption with the caller's reference now reads the statement even without a cosigner, so it too needs an archive if producers prune.
A recurring deal with a constant reference needs `allowDuplicate`. A broker makes one refused query for each party that its token does not cover.
