# A status request could never succeed, and outlived its connection

**Found by** a model tester of the clients.

**How it showed.** 15,000 rows at 100 queries a second got a retryable 504 after 120 s. If the client disconnected, the request went on, and
the token got 429 for over a minute.

**Cause.** The later queries of a request [wait for the quota](long-poll-exhausts-quota.md), and nothing ended that wait.

**Fix.** The HTTP server cancels a request at its timeout or its client's FIN, which ends a wait for the quota and a long poll under a quota.
A status request that the whole quota cannot serve in time gets 413 at once, with the number of rows that it can.

**Tests.** `test_disconnection_ends_a_request_under_a_quota`, `test_status_request_that_the_quota_cannot_serve_in_time_is_refused`.

**Cost.** A client that shuts down its output after the request gets 429 instead of waiting for the quota. A query that was already
admitted stays charged, which is up to 1,024 units.
