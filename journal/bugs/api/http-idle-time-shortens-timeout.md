# Idle time counted toward the next HTTP request's timeout

**Found by** a model tester of the clients. After 20 idle seconds on a keep-alive connection, an upload of 15 s was closed.

**Cause.** One timer of 30 s covered both the idle time and the request.

**Fix.** The first byte of a request restarts the timer. Later bytes do not.

**Test.** `IdleTimeDoesNotCountTowardTheRequestTimeout`.

**Cost.** A connection without a complete request can last 60 s instead of 30 s, unless it is evicted.
