# Open: a cosigner's statement omits two failures

**Found.** A model reviewer suspected it from the code and its history. It is real: if one cosigner has a wrong key or no account,
the valid cosigners see no entry. No balance is wrong.

**Cause.** The outcome record does not say which cosigner failed, and the index, its rebuild and the SDK have no account keys at
that height.

**Fix.** None. Listing every cosigner would let anyone put a deal on the statement of an account that never signed it, or that is
opened later. Listing the valid ones needs a new field in the hashed outcome record, and so a new rules version. The docs state
the original promise again; the history checker still accepts the omission.

**Test.** `AtomicTransferTest.ValidCosignerSeesTheFailureOfAnotherCosigner` is expected to fail.
