# One lost block dropped the receipts of later blocks

**Found by** a model tester of the storage.

**How it showed.** With block 1 lost, a replaced holder indexed none of the next 1,947 blocks, and reported ready. After five
replacements, no holder had 98 of 100 sampled receipts.

**Cause.** The backfill skipped any block that was not stored *yet* and whose execution needs a lost block. It overtook the restorer.

**Fix.** A block that is not stored is skipped only if it is itself lost. Otherwise the backfill waits for it.

**Test.** `HistoryRestorationTest.ReplacedDisksKeepTheReceiptsOfTheBlocksAfterALostOne` failed before. The tester's script now misses none
of the 100 receipts.

**Cost.** None. An index that version 0.2.0 left with such a gap keeps it; delete that holder's `index/` while another has the results.
