# `start_id_file` or `log_file` could destroy the node's key

**Found by** a model tester of the operator's tools.

**How it showed.** With either set to the key's path, `--check` passed, and the validator replaced the secret or appended to it.

**Cause.** The checks tested only writability, and a foreign start id file counts as an empty one.

**Fix.** Every invocation refuses an output, including the rotated log and the temporary start id, that is another output or an input, or whose
content is a key or token. The content test is the one of the commands' outputs.

**Test.** `test_no_output_overwrites_a_key_or_an_input`.
