# The SDK executed a deal again that the command had applied

**Found by.** A model tester of the clients.

**Symptom.** `payAtomically` repeated a deal of `transfer --legs --reference` if its legs had another order, or if its wallet was not the lowest debited one.

**Cause.** The wallet compared the exact encoding, and read only its own nonces.

**Fix.** The index sorts the legs. Before the wallet signs a cosigned operation with the caller's reference, it searches a party's statement for another wallet's equal one.

**Open.** The wallets have separate nonces, so two that send a deal at once can both execute it. The search also misses a deal that a lying producer omits,
and is skipped if the wallet is no party and its token covers none ([at first](sdk-deal-search-gaps.md): not the first cosigner). Refusing that case would stop each issuer with a token for its own account.

**Test.** `deals.test.ts`. Its last case is an expected failure.

**Cost.** A `Wallet` object reads the whole statement before its first deal, and the new entries before each later one. That needs an archive if producers prune, and
`allowDuplicate` while a block of it is lost. It keeps the other wallets' deals in memory.
