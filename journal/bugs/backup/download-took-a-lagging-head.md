# A download took the head of a lagging store for the end of the chain

**Found by** a model tester, on real processes.

**Symptom.** One store had blocks 1 to 132 and was down. A generation that lost nothing started, and a new store was filled to 64. `download` returned 64 blocks as complete, and listed 132 as a lost branch.

**Cause.** A head has the generation of its holder's state, not that of its last block. So it only shows a prefix of that generation's chain.

**Fix.** The selection continues among the heads that extend the selected one. Delaying the label at the shipper would not do: after a restart it knows no start height, and
its later heads would rank below its earlier one. `HeadOfALaggingStoreHidesNoLaterBlock` and `test_incomplete_store_of_a_later_generation_hides_no_shipped_block` are the tests.
