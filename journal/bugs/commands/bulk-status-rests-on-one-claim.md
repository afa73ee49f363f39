# One producer could hide a receipt from `fetch_statuses`

A model found it by reading, while fixing the same fault in single look-ups.

**Cause.** A bulk answer never counted as negative, so no second producer confirmed it.

**Fix.** One without receipts now does, and the client requests the rows without a receipt again until they gain none.

**Test.** `ClientQueries.ConfirmsABulkAnswerWithoutReceipts`.

**Cost.** At least one more query if a row has no receipt, and two reachable producers.
