# A pending credit hid a pending transfer

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** A credit and a transfer of one amount were pending, the latter with a nonce above a gap. The payout did not wait, and
paid the invoice again.

**Cause.** An equal balance and lowest unused nonce counted as nothing pending.

**Fix.** All used nonces must be equal too, and an answer from below the median of the producers' executed heights is ignored. A
producer can still lie about its pending state, so a new batch [compares again](payout-concurrent-transfer-not-seen.md) by proofs
once its entry is final.

**Test.** `test_pending_credit_does_not_hide_a_pending_transfer`.

**Cost.** A wallet whose account omits nonces always waits for the executed height.
