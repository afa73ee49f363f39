# One status request exhausted a producer's memory

**Found by** a model tester of the client interfaces, in 0.2.0. A read-only token named the nonce of a large membership change 15,000 times
in one request. With 2 GiB of headroom the producer ended with `std::bad_alloc`.

**Cause.** Each row got its own JSON tree of the transaction, and the response was charged only after it was built. Conflicting
rows of a batch, and rows of cosigned transfers, took the same path.

**Fix.** Each distinct transaction is formatted once. The response is a list of fragments, whose total size is checked against 128 MiB
before they are joined. The receipts that a request collects are charged to its token as they arrive. A batch of binary look-ups had the same
amplification, and now ends at 8 MiB with retryable refusals. The tester's request gets 422 `answer_too_large` in 0.1 s, and adds 16 MiB.

**Test.** `test_rows_that_repeat_a_large_transaction`, for status rows, conflicting rows and binary look-ups.

**Cost.** A response of 128 to 256 MiB could succeed before, and now needs smaller requests.
