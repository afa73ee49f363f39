# One start without `object_stores_file` left the offloaded blocks unavailable

**Found by** a model tester of the fixes to object stores. The [fix of the stale height](stale-offloaded-height.md) caused it; no release has it.

**Symptom.** Four holders that had offloaded a segment started once without the file, and then with it. They reported `blocks_unavailable`, and fetched nothing back from the three stores
that had the blocks. Queries worked. The same steps leave 0.3.0 healthy. A restore with `--skip-old-blocks` and a forgotten file ends in the same state.

**Cause.** The start removed `offloaded-height`, the only record that the stores have those blocks, before any was fetched.

**Fix.** The holder removes the file once it has every block up to that height which it must store.

**Test.** `ObjectCopyTest.test_start_without_the_stores_file_is_reversible`. The first fix kept a file with height 0, which the other test of that class showed.

**Cost.** A holder that gets new, empty stores before its fetch has ended relies on them for the rest. It reports `shipping_behind`, and must run without the file until it is ready.
