# A deal reported a cosigner's cancellation as the outcome of the sender's key

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** Only the cosigner had cancelled its key `order-7`. `transfer --legs --idempotency-key order-7` printed `final` and `cancelled` for that key, and saved the cosigner's receipt.
The sender's key then paid, by a signed draft or with `--cosigner`. After an abort, the command advised a `--replace-attempt` that it refused.

**Cause.** The command took any result of a cosigner's key for that of the deal, which is right only if the same deal used it.

**Fix.** After a cosigner's abort or cancellation, it sends nothing, reports no outcome, and fails with `idempotency_key_used`. The message names the cosigner, and says that the sender's key can still pay.

**Test.** `test_abort_or_cancellation_of_a_cosigner_is_no_outcome_of_the_sender` failed for both without the fix.

**Elsewhere.** The SDK and `transaction submit` send the deal, so the sender's attempt fails with `cosigner_id_used`. If the cosigner has itself sent the same deal, and that failed, the command still reports that failure, as documented.

**Cost.** None.
