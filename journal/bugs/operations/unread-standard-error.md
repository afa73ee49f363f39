# A node hung while nobody read its standard error

**Found by** a model tester of other ledgers' incidents. With the log in a full pipe, all producers accepted no client, and ignored SIGTERM.

**Cause.** The protocol thread wrote each record itself.

**Fix.** A daemon's records go through a queue of 1 MiB to a writer thread. Beyond that they are dropped, and the count is logged. The caller waits
up to 20 ms for a record if the writer was idle, so that the record still precedes the message of a crash. spdlog's asynchronous logger was not used: its
thread pool joins the blocked thread when the process exits. Polling before each write has a race if several nodes share the pipe.

**Cost.** One more thread without `log_file`, and a thread switch for each record.

**Tests.** `test_node_answers_while_its_standard_error_is_full`, `NonblockingSinkTest`.
