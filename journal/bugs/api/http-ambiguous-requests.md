# The HTTP server accepted requests with two readings

**Found by** a model tester of the clients. With `Transfer-Encoding: gzip`, the body was answered as a second request.
`?account=1&account=2` was answered for account 2.

**Cause.** Beast ignores every transfer coding but a final `chunked`. A query parameter overwrote an earlier one.

**Fix.** Both get 400. The only accepted coding is a single `chunked` in HTTP/1.1, and any other closes the connection.

**Tests.** `RefusesEveryTransferCodingExceptChunked` and `RefusesARepeatedQueryParameter`.

**Cost.** None.
