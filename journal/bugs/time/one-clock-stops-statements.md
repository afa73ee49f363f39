# One holder's wrong clock stopped statements and wallet streams

**Found by** a model tester of the clients and connectors.

**Symptom.** With one of five clocks 120 s off, `wallet statement`, wallet webhooks and Python wallet streams failed with `answer_unconfirmed`.

**Cause.** While clocks are disputed, an entry's `time_range` contains the answering node's current reading of them. The client required two pages with equal bytes.

**Fix.** Two pages must be equal in what the chain determines. `time_range` and `covering_range` become the smallest ranges that include both answers, so they include the honest one.

**Test.** `ClientQueries.ConfirmsAStatementWhoseTimeBoundsDifferAndKeepsAllOfThem`.

**Cost.** One lying producer can widen the bounds, and cause the warning about estimated times. It cannot narrow them, or change a time.
