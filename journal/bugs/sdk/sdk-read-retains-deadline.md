# The SDK retained memory for every read

**Found by** a model tester of the clients.

**Symptom.** The heap grew by about 10 kB for each read while one of two URLs was down.

**Cause.** Each call's `Deadline` referred to that of the previous head query, for its error message. That made a list of all deadlines, each with its last error.

**Fix.** It refers only to that call's set of running queries.

**Test.** "a client does not retain its finished reads" in `memory.test.ts`. **Cost.** None.
