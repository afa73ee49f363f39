# A revoked token stayed valid after a transient read error

**Found by** a model tester who replayed incidents of other systems, in 0.2.0. Opening the registry failed for 2 s during a revocation.
The revoked token still worked 20 s later, and `diagnose` said `healthy`.

**Cause.** The watcher recorded the file's version even if the read failed, and then waited for another change.

**Fix.** A failed load is repeated every 200 ms. Until one succeeds, the status and `diagnose` report `token_registry_outdated`.
The tester's script passes.

**Test.** `test_failed_load_is_retried_without_a_change_of_the_file_status`.

**Cost.** An invalid registry is parsed five times a second.
