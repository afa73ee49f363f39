# Small unread responses took gigabytes

**Found by** a model tester of the client interfaces, in 0.2.0. A client without a token pipelined `StatusQuery` and read nothing. The
producer grew by 1.9 GiB with 4 links, against documented limits of 384 MiB.

**Cause.** Both limits counted the 27 bytes of a response, and not its allocations and its queue entry.

**Fix.** They count the buffer's capacity and 96 bytes. The tester's script now shows 379 MiB. Three other buffers had no total limit:

- Received messages were limited only for each link. 1,000 incomplete frames took 1,233 MiB, and now 657 MiB with their connections.
- A disconnected client's send queue, of up to 32 MiB, was flushed outside every limit. One above 256 KiB is now discarded.
- An HTTP request that awaited the protocol thread outlived its evicted connection. The connection now owns it.

Reading is not suspended for a client with unread responses, because one that writes a whole batch before it reads would deadlock.

**Tests.** `SmallUnreadMessagesCountWithTheirOverhead`, `SmallUnreadAnswersCountWithTheirOverhead`,
`test_client_that_reads_no_status_answer_is_disconnected` and `test_incomplete_requests_share_one_limit`.

**Cost.** When clients have over 256 MiB of unhandled requests, the largest lose their links and must resubmit.
