# A backup could be written into a linked store

**Found by** a model tester of the operator's tools.

**How it showed.** `--output` inside the target of a linked `blocks/` was accepted, and the next backup included the earlier one's block files.

**Cause.** The check resolved only the data directory itself, while the copy follows links at any depth.

**Fix.** The check follows them too.

**Test.** `test_output_inside_a_linked_store_is_refused`.
