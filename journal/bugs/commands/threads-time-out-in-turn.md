# During an outage, a wallet's threads timed out one after another

- **Found by:** a model tester of the clients.
- **How it showed:** With a timeout of 3 s, the last of 20 first payments ended after 60 s.
- **Cause:** `Payer` held a mutex during the query that tells whether its import has unmatched payments.
- **Fix:** The answer is final, so it is an atomic cache, and each caller asks until one has it.
- **Test:** `PayerTest.FirstPaymentsOfSeveralThreadsWaitForTheirQueriesTogether`.
- **Cost:** Concurrent first payments each make that query.
