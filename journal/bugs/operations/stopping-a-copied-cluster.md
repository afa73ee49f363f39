# `cluster down` on a copy stopped the original

**Found by** a model tester of the operator's tools.

**Cause.** The copy had the original's process records.

**Fix.** A record names the device and inode of its cluster's directory. One of an earlier version does not, and is still trusted, so that an
upgrade can stop the old nodes.

**Test.** `test_down_on_a_copy_leaves_the_original_running`. **Cost.** None.
