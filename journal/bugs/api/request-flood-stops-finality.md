# A client without a token stopped finality

**Found by** a model tester of the client interfaces, in 0.2.0. With `StatusQuery` pipelined on 32 links to each of two of four
producers, a client of the other two got no receipt in 15 s. The tester suspected the same of `forbidden` and `quota_exceeded`
requests. That reproduced too: no receipt in 15 s.

**Cause.** The transport handled all frames of a read in one event of the protocol thread, and limited the backlog only for each
connection. Members' messages waited behind 512 KiB of tiny frames for each link.

**Fix.** `ClientDispatcher` runs every message of a client, and every HTTP request, within half of the protocol thread. It measures time
instead of counting requests, so it needs no cost for each request type, and covers refusals, epoch statuses, hand-overs and halt messages.
Addresses, and the connections of one address, get equal time. Links without a token thus need no rate limit, and bootstrap links work as before.

Keepalives never reach the protocol thread, so the backlog did not slow them. They now have a limit of their own. No halt through them was reproduced.

**Measured** with the tester's script on a busy machine, where an idle cluster gives 150 receipts in 15 s: 147 under the status flood, and 148
under the refused requests. A payer that shares the address of a flood on all four producers shares its time too: it got 81 receipts beside
80 links to each, and 31 beside 256 HTTP connections to each that requested `/metrics` and `/v1/diagnosis`.

**Tests.** `MembersAndOtherClientsOvertakeTheBacklogOfAClient`, `KeepaliveFloodClosesTheLink`, `client_dispatcher_test.cpp`, and
`test_request_floods.py`, which sends each binary request type at its limit under a memory cap while another client pays.

**Cost.** A load that consists only of requests, such as status queries, gets half of the thread. The ceiling of transfers was not measured again.
TLS handshakes and decryption on the network threads are not metered.
