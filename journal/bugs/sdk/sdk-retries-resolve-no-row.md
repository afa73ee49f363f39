# Retries of a batch on a slow link resolved no row

**Found by.** A model tester of the SDK's fixes.

**Symptom.** At 1 Mbit/s, three attempts at 10,000 rows resolved 7,298, 0 and 0. Some rows got `store_outdated` from the wallet's only store.

**Cause.** The timeouts of all rows began together, although the link needs longer than one timeout for them. The queues kept the rows of expired calls, and served them
before those of the retry. Any running import counted as an outdated store, even that of the store's own payments in flight.

**Fix.** Each outcome restarts the timeout of the batch's other rows. The queues for reservations, submissions and look-ups drop expired calls. `store_outdated` needs an
imported nonce that the store has not assigned. In one run each behind a proxy of 1 Mbit/s in both directions, three attempts at 10,000 rows
resolved 5,425, 0 and 0 before the fix. With it, the first attempt resolved all in 75 s.

**Test.** `batch-progress.test.ts`: "resolves each row while outcomes keep arriving" and "times out without outcomes". `batcher.test.ts`.

**Cost.** A row that cannot resolve is reported one `timeoutMs` after the batch's last outcome, and later rows start until then.
