# A wallet webhook with a small query quota never delivered a backlog

**Found by** a model tester of the clients and connectors.

**Symptom.** With one endpoint, 3 queries a second and 2,100 credits, no event arrived in 270 s.

**Cause.** A page with receipts left a debt of 70 s. The client waits for its own debt, but did not count pages, so the next query failed after 60 s, and the stream began the page again.

**Fix.** The client counts pages, blocks and header ranges, with the producers' costs from `api/query_cost.hpp`. It counts at every answer that is no error; before, statements and negative answers passed uncounted.

**Test.** `ClientQueries.WaitsForTheDebtOfItsOwnPagesAndNegativeAnswers`.

**Cost.** After a page, `quota_exceeded` is retried for longer: 210 s for 2,000 entries with receipts.
