# The search for a deal omitted the blocks below a lost one

**Found by** a model tester of the [search for a broker's deal](command-repeats-brokered-deal.md).

**Symptom.** `transfer --legs --reference --nonce` paid a deal again whose block was intact, because a later block was lost.

**Cause.** After a query of the whole statement failed, the search read only the blocks above the height in that error, which was one producer's claim. `--nonce` accepted the rest.

**Fix.** The scan itself collects each producer's missing range. It omits only heights that no two producers serve, and calls them lost only if two have lost them all.
A wallet's opening excuses only the gaps below it.

**Test.** `test_deal_below_lost_block.py` and `OneProducerCannotWidenALostRange` fail without the fix. `OnlyALaterOpeningExcludesADealInALostBlock` covers the opening.

**Cost.** A silent producer delays each gap by up to 10 s, or a quarter of `--timeout`.

**Later.** The search also omitted the blocks [between two lost ones](deal-between-lost-blocks.md).
