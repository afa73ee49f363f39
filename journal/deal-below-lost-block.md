# The search for a deal omits the blocks below a lost one

**Found by** a model tester of the [search for a broker's deal](command-repeats-brokered-deal.md).

**Symptom.** `transfer --legs --reference --nonce` paid a deal again whose block was intact, because a later block was lost.

**Cause.** After a query of the whole statement fails, `search_statement` scans only above the last lost height, and `--nonce` accepts the rest.

**Open.** No fix was tried. The search would have to scan each intact range.

**Test.** `test_deal_below_lost_block.py`, an expected failure.
