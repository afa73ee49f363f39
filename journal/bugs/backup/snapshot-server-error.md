# A snapshot with a lasting server error failed every download, and a failing upload was not reported

**Found by** a model tester of the object stores, by reading the code.

**How it showed.** With status 500 for each read of a snapshot's part, `download` always failed, although the store had every block. With that status for each upload, `diagnose` was healthy.

**Cause.** A server error always counted as an outage, which a repetition ends. Failed uploads were only logged.

**Fix.** In `download`, a read that fails all its attempts twice, while the store answers a listing after each time, counts as refused, so the snapshot is skipped with a warning. After three failed uploads,
a store is not current until one succeeds.

**Test.** `test_snapshot_with_a_lasting_server_error_is_reported_and_does_not_prevent_a_download`.

**Cost.** Each skipped snapshot takes about 26 s of retries.
