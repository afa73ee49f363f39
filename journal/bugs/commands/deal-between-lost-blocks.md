# The search for a deal omitted the blocks between two lost ones

**Found by** a model developer, and confirmed by a model tester of the payout fixes.

**Symptom.** `transfer --legs --reference --nonce` paid a deal again whose block was intact, between two lost ones.

**Cause.** The index recorded only its lowest and highest skipped height, and refused every query that overlapped that range.

**Fix.** It also records the intact ranges between them, and serves those. Its error names the query's first lost range, above which the search continues. The search waits for a silent producer only at its first gap.

**Test.** `test_nonce_does_not_accept_intact_blocks_between_two_lost_ones` fails without the fix.

**Cost.** The index's record of skipped blocks has a further field, which earlier versions ignore. A record that they wrote counts as one lost range until the index is rebuilt.
