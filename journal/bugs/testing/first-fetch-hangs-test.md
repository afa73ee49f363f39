# A test of the explorer hung during a restart

**Found by** a full test run on a loaded machine: "a restarted producer reports no false cause" waited for nine minutes without a TCP socket.

**Cause.** In Node.js 20.20, the first `fetch` of a process never settles if the server closes the connection at once. Against a server that does only that,
the first call hung in 10 of 10 processes, and the second in none. The test's first call raced with the restart. The SDK does not use `fetch`.

**Fix.** The test reads the producer's status before the first restart. Its assertions and limits are unchanged.
