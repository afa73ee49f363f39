# An output replaced the genesis, and an error was not valid JSON

**Found by** a model tester of the clients. `payout --results ledger/genesis.json` replaced the genesis that it had just read. With `--json`, an error quoted a
path that is not UTF-8.

**Cause.** The check of an output's content knew only keys and tokens. The serializer copies a string's bytes.

**Fix.** That check also refuses a file that parses as a genesis. JSON output omits invalid sequences; standard error keeps them.

**Tests.** `test_no_output_replaces_a_key_or_a_token` and `test_json_is_valid_with_a_path_that_is_not_utf_8`.
