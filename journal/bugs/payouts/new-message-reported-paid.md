# A new pain.001 that reused its ids and results file got ACSC without a payment

**Found by** a model tester who followed up leads.

**How it showed.** February's rent had January's `EndToEndId`. The run paid nothing, and exited with 0.

**Cause.** The results did not say which message they answer.

**Fix.** They have the column `message_id`. An outcome that was recorded for another `MsgId` needs `--resume`, like one that was not recorded. Comparing the
execution dates would spare a new export of the same payments that option, but some systems always write one date in the past.

**Test.** `test_new_message_with_paid_ids_needs_resume` and `test_results_of_version_030_continue_an_edited_message` in `test_payout_results.py`.

**Cost.** One more column for a pain.001. A new export with another `MsgId` needs `--resume`. Results of 0.3.0 lack the column, and match any message once.
