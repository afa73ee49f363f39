# A silent producer blocked a store whose last batch was pruned

**Found by.** A model tester of the second round of payment fixes.

**Symptom.** With one producer of four paused, two calls of 60 s failed after a restart. The pruned batch had 2,000 rows.

**Cause.** `fetchAvailableOutcomes` waited for that producer's timeout for every 64 nonces.

**Fix.** It remembers an unreachable producer for one page of 1,024 nonces, unless the other answers are inconclusive. Returning
after two denials was rejected, since that would skip a reachable archive.
The first call then paid after 18 s, in one run.

**Test.** `missing-receipts.test.ts`: "does not query an unreachable producer for each pruned receipt of its own store".

**Cost.** Each page still waits for one attempt timeout. A producer that returns during a page is queried only for the next one.
