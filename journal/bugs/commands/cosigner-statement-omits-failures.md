# A cosigner's statement omitted two failures

**Found.** A model reviewer suspected it from the code and its history. It is real: if one cosigner has a wrong key or no account,
the valid cosigners see no entry. No balance is wrong.

**Cause.** The outcome record does not say which cosigner failed, and the index, its rebuild and the SDK have no account keys at
that height.

**Fix.** Every cosigner that exists when the transaction executes gets the entry. That includes the one with the wrong key, which may have
rotated it after signing. The index counts the accounts, so a missing one takes no memory, and a page begins at the account's opening. The SDK and the
history checker expect the entries. Listing only valid cosigners was rejected: it needs a field in the hashed outcome record, and so a new rules version.

**Cost.** Anyone can put a failed entry without a change on any statement, as they already could with a credit of one minor unit. No format changes.
An existing index lacks the entries of its blocks until it is rebuilt, which is not forced, because a rebuild loses the rows of lost blocks.

**Tests.** `HistoryQueryTest.CosignersThatExistSeeTheFailureOfAnotherCosigner` and `AtomicTransferTest.ValidCosignerSeesTheFailureOfAnotherCosigner`.
