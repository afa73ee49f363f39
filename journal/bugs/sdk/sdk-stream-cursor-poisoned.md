# One false cursor silenced a stream

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** After one empty page with a cursor far above the chain, the stream yielded nothing at honest producers.

**Cause.** Any producer's `next_cursor` became the position at all of them.

**Fix.** A cursor applies only to the producer that gave it. The others resume from the last outcome, or from what two producers
have passed. The end of a stream, a status that is not final, and the account proof that shows a key as unpaid also rested on one
producer, and now take a second.

**Test.** `sdk/test/cluster/streams.test.ts`: the tests that begin with "one producer's".

**Cost.** Two producers scan each empty range, and each negative answer takes a second request.
