# A hot key voided the reservations of its signers

**Found by** a model, as a known issue of 0.3.0.

**Symptom.** Two signers reserved 50 times the hot key's limit, with their own wallet as the resolver. The hot key alone voided it, so the recipient lost its guarantee. A capture of one minor unit did the same.

**Cause.** The limit bound only debits.

**Fix.** From rules version 4 on, a void or capture by the payer's hot key ends in `hot_key_limit_reached` if it releases more than the limit. The hot key cannot have reserved more, so it can still release each of its own reservations. The state does not record who reserved, so it can release the signers' small ones too.

**Test.** `HotKeyReleasesNoMoreOfItsWalletsReservationThanItsLimit` failed without the fix, and shows that version 3 replays as before. The reference model has the rule.

**Cost.** A program that voids its signers' large reservations with the hot key needs their approvals, or waits for the expiry.

## What has no fix

**Idempotency keys** (`HotKeyUsesNoIdempotencyKeyThatTheSignersPay`). In history A, the wallet's server cancels or pays `invoice-1042` with the hot key. In history B, a thief signs the same bytes, and the signers mean to pay that invoice later.
The ledger must use up the key in A, or a retry with the signers pays twice. So it does in B. Refusing only cancellations gains nothing, because a payment of one minor unit uses the key too; the test shows both.
Separate ids for the hot key would let one key pay twice. The signers get `cancelled` or `idempotency_conflict`, and no funds beyond the limit move. A random key cannot be guessed.

**Twice the limit around a boundary** (`HotKeyPaysItsLimitOnceWithinThePeriodsLength`). An account commits to `period_start_ms` and `spent_amount`, which released clients hash, and to nothing else about past payments.
Paying the limit at the start of a period, or at its end, leaves the same two values, but only the first may pay again at the start of the next. Other meanings of the two fields were rejected by argument:

| Meaning | Result |
|---|---|
| A period starts with its first payment | Pay 1 at its start, and the rest at its end: still nearly twice the limit |
| A leaky bucket | A full bucket and a period's refill are twice the limit |
| The total restarts one period after the last payment | Safe, but a key that pays 1 every hour never gets a new daily allowance |
| The previous period counts too | Safe, and halves what released programs may pay each period. An owner gets the same bound by halving the limit. |

An exact window needs the times of the payments in the account, which changes the state commitment.
