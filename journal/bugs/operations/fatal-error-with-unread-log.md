# A failed node did not exit while nobody read its standard error

**Found by** a model tester of the core, who tried to break [the fix for an unread log](unread-standard-error.md). After a fatal write error,
a producer with a full log pipe stayed alive with its ports closed, so no supervisor restarted it.

**Cause.** The last message bypassed the log's queue, and blocked in `write()`. Failed assertions and the restart after an abort had the same mistake.

**Fix.** All three wait up to 5 s for the descriptor to become writable, and otherwise drop the message. A signal handler cannot use the log's
writer thread, hence `poll()`. Another writer can still take the pipe's last free page between the poll and the write.

**Test.** `test_failed_node_exits_while_its_standard_error_is_full`.
