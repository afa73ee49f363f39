# A draft repeats the same issuer's direct redemption

**Found by** a model tester of the fourth round of fixes.

**How it shows.** `supply redeem --reference R`, and then a draft with that reference, debit the wallet twice, as in 0.2.0.

**Cause.** `check_statement_for_deal` returns early for a redemption, and the direct one did not use the derived nonce.

**Fix.** [A direct redemption uses the deal's nonce too](deal-identity.md), and the search compares every issuer's.

**Tests.** `test_draft_does_not_repeat_a_direct_redemption` and `test_deal_of_an_earlier_version_is_not_repeated`.
