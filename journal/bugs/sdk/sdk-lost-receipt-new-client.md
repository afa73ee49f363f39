# A new client accepted the receipt of a lost block

**Found by.** The model that made [the first fix](sdk-lost-receipt-replayed.md) suspected it, and another model reproduced it.

**Symptom.** After a restore of the cluster, one URL replayed a status or a stream page. `client.getStatus` returned `final`, and a verified stream yielded the lost transfer.

**Cause.** The client refused a lost receipt only once it had seen a later certificate, and these calls read from one producer.

**Fix.** A status or a verified page with a receipt first takes a second producer's registry proof, whose certificate shows the recovery. One such query counts for a second.

**Open.** If no other URL answers, or all others have pruned the height, the responses equal those for an intact receipt. A refusal would fail each client with one reachable URL or one archive.

**Test.** `lost-receipts.test.ts`: the two tests "whose first response is the replayed" failed without the fix. Each open case has an expected failure.

**Cost.** Up to one more query a second for each URL, which waits for an exhausted quota. If all other URLs are silent, it takes `attemptTimeoutMs`.
