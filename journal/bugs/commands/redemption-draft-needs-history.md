# A lost block stopped drafts of redemptions (partly open)

A model tester of the later fixes got `unavailable` from `supply redeem --reference --draft` after the loss of an unrelated block.

**Cause.** The search for another issuer's redemption reads the statement from height 1.

**Fix.** The search may fail if a proof of the registry shows that no other issuer ever existed. Otherwise the error names the override.

**Still open.** After a second change or with a second issuer, the registry cannot show who was an issuer at the lost height. Ignoring
the gap could redeem twice, which is worse than the refusal.

**Test.** `assert_sole_issuer_drafts_a_redemption`, whose last assertion is an expected failure. The fix costs one query after a failed search.

**Later.** The [one search for all deals](deal-identity.md) also reads the blocks after the gap, and is complete for a wallet that was opened there. With at
most one registry change, it reads the issuers' receipts, since an issuer's own earlier redemption counts now. The override is the deal's own nonce.
Atomic transfers now need it too: their fallback missed every deal that 0.2.0 had sent directly.

No client can do without it. A lost block in which the wallet was credited and redeemed, and one in which it did nothing, leave the same balance,
the same nonces of the wallet and the same other blocks. Only hashes that need the lost data differ.
