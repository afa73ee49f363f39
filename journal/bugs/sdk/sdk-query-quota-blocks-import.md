# A query quota kept a new store from paying

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** With 500 queries a second and 1,100 earlier payments, `pay` always threw `store_outdated`.

**Cause.** The SDK asked for 2,048 statuses at once. A producer charged them as two queries, and refused the second.

**Fix.** The SDK asks for 1,024.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "with a new store and a query quota".

**Cost.** Twice as many requests for an import.
