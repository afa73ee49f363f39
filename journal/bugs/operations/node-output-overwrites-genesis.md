# A node output could overwrite a foreign genesis or a store

**Found by** a model tester of the operator fixes.

**How it showed.** `start_id_file` replaced, and `log_file` appended to, a genesis that was not the node's own. `--check` accepted outputs that named the
absent `data_directory` or `voting-record`, and `localhost` with the port of `127.0.0.1`.

**Cause.** The check tested content only for credentials, compared outputs only with input files, and compared hosts as text.

**Fix.** It also refuses any genesis, `data_directory`, its parents and its stores, and takes `localhost` for `127.0.0.1`.

**Test.** `test_no_output_overwrites_a_foreign_genesis_or_a_store`, `test_check_refuses_localhost_with_the_http_port`.
