# A lost block stopped drafts of redemptions (partly open)

A model tester of the later fixes got `unavailable` from `supply redeem --reference --draft` after the loss of an unrelated block.

**Cause.** The search for another issuer's redemption reads the statement from height 1.

**Fix.** The search may fail if a proof of the registry shows that no other issuer ever existed. Otherwise the error names the override.

**Still open.** After a second change or with a second issuer, the registry cannot show who was an issuer at the lost height. Ignoring
the gap could redeem twice, which is worse than the refusal.

**Test.** `assert_sole_issuer_drafts_a_redemption`, whose last assertion is an expected failure. The fix costs one query after a failed search.
