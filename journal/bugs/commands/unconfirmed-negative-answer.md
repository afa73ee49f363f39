# One producer's negative answer was accepted

A model tester of the known issues got `unknown` for a paid nonce from the only reachable producer. A model tester of the clients
read that different negative answers confirmed each other.

**Cause.** The dispatcher returned a lone negative answer after `attempt_timeout`, and counted any second one.

**Fix.** A missing receipt or account needs the same answer from a second producer, or the query fails with `answer_unconfirmed`.
The `unknown` of `fetch_statuses` remains a claim; no command relies on it.

**Test.** `ClientQueries.ReturnsNegativeAnswers`, whose last assertion had required the old behavior, and
`DoesNotTakeARefusalAsConfirmationOfAMissingReceipt`.

**Cost.** Such answers need two reachable producers.
