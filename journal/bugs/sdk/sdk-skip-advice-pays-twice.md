# Following an error's `skippedNonces` paid twice

**Found by.** A model tester of the SDK's fixes.

**Symptom.** One payout preceded the checkpoint, and one followed it. The error called both unavailable and gave a `skippedNonces` for both. With that value,
the SDK paid the later payout's invoice again.

**Cause.** After one page failed, the error named all unread nonces. `firstNonce` had the same fault, and `store_outdated` suggested both options for a merely slow import.

**Fix.** No error suggests either option. Naming only the unavailable nonces was rejected, since those can carry the requested payment too. The error names the first unread
nonce and a way to read the receipts: an archive, or an earlier checkpoint. The manual says when skipping is safe.

**Test.** `missing-receipts.test.ts`: "recommends only what pays once", for a low and a high nonce. Two older cases matched the former advice, and now match the new one.

**Cost.** If a receipt is lost everywhere, its owner must find the nonces with `getStatus`.
