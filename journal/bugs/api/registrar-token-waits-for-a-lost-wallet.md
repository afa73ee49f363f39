# After a restore, a registrar's token got `not_ready` for a lost wallet for ever

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** A restore lost an opening and a payout with a row for that wallet. With the partner's token, each repeat of the payout failed with `not_ready` after 10 s, and paid none of its other rows. Every read of the wallet got 503.

**Cause.** A node answers `not_ready` for a wallet that another node may already know as opened. It asked whether its state has the wallet's key, and a placeholder has none.

**Fix.** It compares the id with the number of accounts. A placeholder is then `forbidden`, like every wallet that the registrar has not opened, and the payout skips its check of the recipients.
The other callers of `find_finalized_key` answer `unknown_account`, or concern a sender or a role, which a placeholder never is.

**Test.** `test_token_of_a_registrar_repeats_a_payout_to_a_lost_wallet` failed without the fix.

**Cost.** None.
