# `transfer --legs` repeated a deal that a broker had applied

**Found by** a model tester of the clients.

**Symptom.** A broker applied legs that debit one other wallet, which cosigned. That wallet then sent the same legs and reference, and paid twice.

**Cause.** The second transfer has no cosigner, so it is no deal, and the command did not search for one. [The SDK's fix](../sdk/sdk-deal-search-gaps.md)
of the same mistake had not been applied to the commands.

**Fix.** Sending, drafting, signing and submitting search for every atomic transfer with the caller's reference. Two equal transfers conflict if either has a cosigner.

**Test.** `test_only_debited_wallet_does_not_repeat_the_deal_of_a_broker`.

**First attempt.** Any `--nonce` accepted an incomplete search, as it does for a deal. But here it is the ordinary idempotency key, so a model tester of the fix
paid twice during a stall. It now accepts only missing blocks (`test_nonce_of_uncosigned_legs_does_not_accept_unsearched_pending_blocks`).

**Second attempt.** A model tester of the retries paid twice again. The error of a lost block replaced that of the stall or of the remaining scan, and blocks of an
unreachable archive counted as missing. Now the other error wins, and only lost blocks are accepted (`assert_nonce_accepts_lost_blocks_for_uncosigned_legs`,
`test_deal_search_archives.py`).

**Cost.** Such a transfer reads its sender's whole statement from two producers within `--timeout`, and needs a `--nonce` if blocks are missing.

**Open.** The two have different senders and so no common nonce. If the other program's attempt arrives after the search, both execute
(`test_delayed_deal_of_another_program_is_not_repeated`). Only a rule of the ledger, with state for each deal, could exclude that.
