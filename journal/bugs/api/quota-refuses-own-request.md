# A request exhausted its own query quota

Found by a model tester of the API.

With a full bucket, the status of 1,100 nonces at 500 queries a second, and one account at 1 query a second, got 429 on every attempt.

One HTTP request is several queries. The first emptied the bucket, the second was refused, and the first answer was discarded. Now
only the first query of a request can be refused. The later ones [wait for the quota](long-poll-exhausts-quota.md).

Test: `test_first_request_of_a_token_is_within_its_query_quota` with real processes.

Cost: such a request takes longer.
