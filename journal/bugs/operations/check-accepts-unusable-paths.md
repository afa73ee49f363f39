# `--check` accepted paths with which the node exits

**Found by** a model tester of the operator's tools.

**How it showed.** It accepted a directory or a trailing `/` for a file, a dangling link for `data_directory`, and one address for both listeners.
A `start_id_file` inside `data_directory`, where it detects nothing, even ran.

**Cause.** Only the nearest existing parent was tested, and the addresses were not compared.

**Fix.** `--check` refuses all of these. The default start id file may still be inside `data_directory`, since released versions allow the key there.

**Test.** `test_check_refuses_unusable_paths_and_addresses`.
