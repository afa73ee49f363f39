# Account queries delayed all payments

**Found by** a model tester of the client interfaces, in 0.2.0. A token for one account with 1,100 nonce gaps named it 520 times in each
`AccountsQuery`. Another client got 12 receipts in 12 s instead of 120, and none with 16 reader threads.

**Cause.** Each query listed the ranges for about 20 ms on the protocol thread, and four queries for each reader thread started in one event.

**Fix.** An account is listed once, and copied only if the answer fits. Many distinct accounts would cost as much, so the start of
every queued query is also timed, and the queue pauses to stay within a quarter of the thread. Decoding the answers for HTTP counts too.
The tester's script gives 120 receipts with 2 and with 16 reader threads.

**Tests.** `SlowQueryDelaysTheStartOfTheNextOne` and `RepeatedAccountsHaveTheirNonceRanges`.

**Cost.** After an expensive query, the next one of any client waits for three times its duration, up to 100 ms.
