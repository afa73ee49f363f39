# A cancelled row verified as `applied`

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** `wallet status` and `receipt verify` printed `outcome: applied` for the nonce of a row that was cancelled and never
paid.

**Cause.** That was the outcome of the cancellation.

**Fix.** Both print `cancelled`, as the results file does. The receipt and the HTTP API keep the ledger's outcome.

A later model tester of the clients found the same in the explorer, and in the SDK's `getStatus` and `verifyReceipt`. They now report `cancelled` too.

**Test.** `test_receipt_of_a_cancelled_row_says_so`, and `sdk/test/cluster/cancelled-nonces.test.ts`.

**Cost.** A new value in the output of two commands, and in the SDK's `FinalOutcome`.

A model tester of the clients later saw `wallet status` print `pending_outcome: applied` for a pending cancellation. It now shares the final outcome's
wording: `test_pending_cancellation_is_not_shown_as_applied`.
