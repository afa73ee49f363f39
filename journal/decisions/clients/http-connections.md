# Tens of thousands of HTTPS connections

## Problem

The server held 1,024 connections, and each new one evicted another, even with a request in flight: 8,954 single transfers a second at 1,000 connections, and 1,126 at 8,000.
Asio's TLS stream keeps four buffers of 17 KiB for each connection, and each waiting request polled its socket every 250 ms.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| TLS | `TlsSession` on a non-blocking socket, reading into the stack after a readiness wait | Asio's stream: 3.3 GiB of buffers for 50,000, by calculation |
| At the limit | 503 for a token, after the handshake, with an eighth reserved for new connections | Closing at accept would also refuse health checks. Evicting any idle connection would make each request pay a handshake. |
| Ticket keys | Derived from the private key for TLS 1.3, so they survive a restart | The same for TLS 1.2, whose tickets would then expose recorded traffic |

## What failed

The first version did handshakes on the serving threads, and evicted the oldest unauthenticated connection. On a loaded machine, 14,000 connections took 32 s to open and 42 s to
reconnect, and delayed events by up to 38 s. There were two causes:

- The machine's OpenSSL configuration makes clients offer P-384 first, which costs the server about 2.5 ms. The load generator now offers X25519 first, as browsers do. The server still follows
  the system's configuration.
- Accepting is faster than a handshake, so new connections evicted those whose handshake was under way. A wave now loses its newest connections, which have cost nothing, and handshakes have their own threads.

With both changes together, the same run took 4.9 and 9.3 s, and 3.5 s on an idle machine. They were not measured apart.

## Single transfers

A profile at 10,000 a second showed 71 µs for each signature: a request has its own session, so each was a batch of one, in a whole SIMD vector. The protocol thread spent half its time in the kernel, mostly
waking threads. Single candidates of one event now share a job, and parsing and formatting run in groups, after at most 1 ms and on three threads instead of one.

20,000 a second over 9,000 connections, with 5,000 subscriptions, on 8 cores; three alternating runs:

| | Before | After |
|---|---|---|
| Finalized a second | 18,290, 19,741, 18,881 | 19,841, 19,851, 19,800 |
| p99, ms | 1,470, 311, 979 | 186, 190, 193 |
| Signatures, µs for each transfer (the shared job) | 74 to 76 | 20 to 21 |
| Protocol thread (both changes) | 45 to 50 | 42 to 43 |
| Parsing and formatting (the groups) | 35 to 36 | 34 |
| Socket threads | 77 to 82 | 80 to 82 |
| Push delay, p99 ms | 31 to 36 | 41 to 44 |

The groups of parsing gain little by themselves. The push delay rose, probably because events and receipts now reach the two socket threads in larger bursts.

## What remains

The protocol thread is 85% busy and the socket threads 80%, so this is near the limit of the design. One session for all single transfers of a token would share the receipt
notice too, and one serialized certificate for each block would remove most of the formatting. A process here may have 20,000 descriptors, so nothing above 14,000 connections was measured.
