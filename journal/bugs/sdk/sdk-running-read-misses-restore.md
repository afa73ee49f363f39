# A read that ran during a restore timed out, and blamed honest producers

**Found by** a model tester of the [header hash rule](sdk-continues-after-rollback.md), in a recorded history with two restores.

**How it showed.** A stream ended with `timeout`: a producer "proved block 116, which a restore has lost", but that block was current. Of six clients that
read in a loop during a restore, two timed out with "proved the state of block 19, expected 28 or above". None of those calls threw `chain_mismatch`.

**Cause.** A call fetches the head once, and compares each later answer with it. If a restore lost that head in between, every honest answer was lower, had
another hash, or was `not_found`, and the call retried until its timeout.

**Fix.** Such an answer renews the head before it counts as the producer's failure. Still only a fresh head stops a client.

**Cost.** One head query for each such answer, also of a lying producer.

**What failed.** The first fix checked the height before the hash, which changed the error for a replayed state. It also missed the streams' `not_found`.

**Test.** "a read that began before the rollback stops at an answer below its head" in `rollback.test.ts`, for an account, a page of headers and a page of outcomes.
Each failed without its part of the fix.
