# `log_file` could name a derived file, and a token registry replaced a dangling link

**Found by** a model tester, for `log_file`. A model developer reproduced it, and found the other cases in the code.

**How it showed.** `--check` accepted a `log_file` that named `rules-heights`, `unprovable-heights`, `pruned-height`, `identity.tmp` or a dangling link to
`handovers`. `token issue` replaced a dangling link to its registry with a file, so the link's target got no token. It also accepted
`--output REGISTRY.tmp`, which its write of the registry overwrites.

**Cause.** The list of stores lacked those names and all temporary files. `weakly_canonical` takes a dangling link for a missing file.

**Fix.** The checks cover those names. `resolve_path` follows dangling links, and the token commands use it.

**Tests.** `test_no_log_file_overwrites_a_derived_or_temporary_file` and the two `test_token_registry_` cases of `test_output_files.py`, which failed without the fix.
