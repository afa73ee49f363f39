# A closed standard stream released the directory lock

**Found by** a model tester of other ledgers' incidents. After a start with `>&-`, a second validator ran on the same voting record.

**Cause.** The lock got descriptor 1, which `log_file` then replaced.

**Fix.** The daemons and the command first open `/dev/null` on any closed descriptor from 0 to 2.

**Test.** `test_data_directory_stays_locked_with_closed_standard_output`. **Cost.** None.
