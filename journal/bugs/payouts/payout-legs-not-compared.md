# The repeat check did not see `transfer --legs`

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** An invoice was paid as a leg beside a fee, and then again by a payout, with or without `--skip-paid`.

**Cause.** Only plain transfers counted as payments.

**Fix.** A payment is a nonce and a leg index. `--skip-paid` records the one leg, so the fee does not look like a row that the
file lacks, and can still match another file.

A leg that the wallet only cosigned has another wallet's nonce, so no proof of this wallet's nonces leads to it. The command finds it in
the statement, from the last cached height on, and refuses the row. The statement is one producer's claim whose balances must add up; a
producer that forges it consistently could hide such a leg, so [others are asked too](payout-producer-hides-payment.md).

**Test.** `test_legs_are_compared_and_skipped_one_by_one`, `test_leg_under_the_nonce_of_another_wallet_is_compared` and
`FingerprintCacheTest.LegsOfOneNonceShareASegment`.

**Cost.** The cache has a new format, and is rebuilt once. Each statement entry is read once: `wallet statement` took 0.8 s for
200,000 of them, in one run at a load average of 97.
