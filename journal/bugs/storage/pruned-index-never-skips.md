# Pruning producers stayed unready after the archives lost blocks

**Found by** a model tester of the operator's tools.

**How it showed.** All archives lost the pruned blocks 1 to 1,024, and every index was deleted. The producers' indexes stayed at 1,024, and look-ups of new
payments got `index_lagging`.

**Cause.** A backfill skipped a block only if the holder's own lost heights prevented its replay. Those exclude pruned heights.

**Fix.** A producer whose replay would start in pruned blocks follows the holders that have pruned nothing. It skips a block that is in all their
index gaps, if every holder is up and none delivers the results. It rebuilds its index once they have the first skipped block; the former
condition, that no own block is missing, would discard the index after every skip. One lying holder can prevent a skip or a rebuild.

**Test.** `test_index_of_a_pruned_producer_skips_blocks_until_the_archives_have_their_results`.
