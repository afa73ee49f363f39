# One producer faked a key rotation

A model tester of the SDK made `key rotate` succeed without effect, by reporting the nonce of an earlier rotation to the same key
as unused.

**Cause.** An equal rotation's receipt counted as this one's. An old proof that showed the new key would have had the same effect.

**Fix.** A rotation needs its own receipt, and the command reads the key at or above the proofs of two producers.

**Test.** `WalletTest.DoesNotAdoptAnEarlierRotationToTheSameKey` and `DoesNotTakeOneProducersProofAsCurrent`.

**Cost.** A rotation needs two reachable producers.
