# `cluster add` admitted a node that could not link

**Found by** reading the code. It was reproduced on a local cluster of 0.3.0: `cluster add validator` of 0.4.0 changed the membership, and timed out after 180 s.

**Cause.** The command required an installed copy of the active release only if that was later than its own. A cluster that the earlier command has started has no installed copy.

**Fix.** It also fails with `release_missing`, before any change, if a node runs an earlier active release that none has installed. After `cluster install 0.3 DIR`, the new node runs that release.

**Test.** `test_added_node_needs_the_release_that_the_others_run` failed without the fix.

**Cost.** In that state, the command queries every node's status first.
