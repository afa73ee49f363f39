# A payout through one replica waited for a second one

**Found by** a model tester of recorded histories. Every run with a replica had payouts that timed out on a healthy cluster, and no run without one had.

**Symptom.** `payout --replicas replica-0` waited for its whole timeout, and failed with `timeout`: "no producer delivered a second proof". That invites a retry, which cannot succeed. Nothing was paid.

**Cause.** `Wallet::prove_current_account` needs two proofs, and did not check that the client has two nodes. `key rotate`, `wallet import` and the check of a draft's changed key call it too.

**Fix.** It fails at once with `producer_unknown`, and names the cause. Accepting one proof would have removed a safety rule.

**Test.** `test_payout_needs_two_replicas_and_says_so` failed without the fix.

**Cost.** None.
