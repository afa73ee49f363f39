# The backup's output check hung on link cycles, and missed a link

**Found by** a model tester of the operator fixes.

**How it showed.** Two links to the data directory inside it hung `backup`. `--output missing/../LINK/c` wrote into a linked store.

**Cause.** The search had no visited set, and `weakly_canonical` resolves no link after a missing component.

**Fix.** Each directory is visited once. `resolve_path` resolves each component, also for a node's outputs.

**Test.** `test_output_check_resolves_every_link_and_ends_at_cycles`.
