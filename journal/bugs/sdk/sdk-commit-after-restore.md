# A commit that reached a restored store hid a payment

**Found by.** The model that fixed the SDK, by reading. The tests below reproduce it.

**Symptom.** A database failed over to a replica that lacked its last commits, and changed its `instanceId` as required. A commit that had been
waiting was applied to the replica, as a database proxy does. The SDK then paid a key again.

**Cause.** The wallet checks the store before each commit, and the two are not atomic. Four records are true only together with earlier ones:
the import progress, an assignment, a signed transaction and the counter of fenced windows. Each could enter a store that had lost the
reservation, so the payment was neither reserved nor imported.

**Rejected.** A check after the commit comes too late for other workers, and for one that dies. An atomic comparison of `instanceId` would need a change to every custom store.

**Fix.** Such a record names a random marker, which a preceding commit inserts, and counts only if the marker exists. The wallet checks the store between
the two. A restore before the check stops the second commit, and a later one loses the marker if it loses anything earlier. A signed
transaction counts only with its assignment, and the counter only with such a record.

Seed 236 of the model test then showed that such a commit could fail the call with `store_invalid`. The wallet now checks the store after an error too, and starts afresh.

**Test.** `restore-during-commit.test.ts` restores the store before each commit of a payment in turn. `obligations.test.ts` has such failovers; before the fix, seed 5 paid twice.

**Cost.** Two more commits and records for each batch, and one more read for each look-up. A store without a record of its fence checks its lower windows once more.
