# `Payer` did not check a cosigner's key against its import

- **Found by:** a model tester of upgrades, who showed it in the SDK and read the same gap here.
- **How it showed:** An exchange that an earlier version had paid applied again if the other party sent it. The commands already checked each signer.
- **Cause:** Only the sender's key was looked up among the unmatched payments. A cosignature has only an id, from which the records cannot be derived.
- **Fix:** `KeyedPayment::cosigner_keys` supplies the keys, and the sender's key is the default. If neither has the cosignature's id, and the cosigner's import has unmatched payments, the payment is refused. A repeat of a key that has ended keeps its result.
- **Test:** `UnmatchedKeyTest` follows `tests/vectors/unmatched_key_decisions.json`, which the SDK's tests read too; `ImportedKeyTest.CosignersKeyIsCheckedOrRefused`.
- **Cost:** One account proof for each cosigner of a call, and one look-up for each payment of a cosigner with unmatched payments.
- **What remains:** A cosigner that the token cannot read, and the own key of a draft's cosigner, are checked only where that wallet signs online.
