# A long poll outlived its revoked token

**Found by** a model tester of the client interfaces, in 0.2.0. The poll ended over 10 s after the revocation, with a retryable 503. It returned no data.

**Cause.** The session of a revoked HTTP request dropped every response, and nothing told the request.

**Fix.** The session reports the revocation, and the request ends with 401. The tester's script sees that after 0.2 s.

**Test.** `test_revocation_ends_a_long_poll`.

**Cost.** None.
