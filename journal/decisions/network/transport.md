# Transport

## The problem

One implementation has to serve two opposite loads. A producer moves about 25 MB/s each way with other producers, plus
thousands of 40 KB witnesses a second, and its votes must not wait behind that. A validator is one of 4,000 processes with
64 MiB, sends a few small messages a second, and needs an emulated home link. Both must recover from restarts within a small
part of the 2 s that a failover may take.

## Driving TLS

| Option | Result |
|---|---|
| `asio::ssl::stream` | Not built. In Boost 1.81 it has 17 KiB buffers (`stream_core.hpp`), so it makes a system call for each record. Link emulation would need a custom next-layer stream. |
| OpenSSL over byte buffers, with Asio for the socket | Chosen. It costs a 20-line BIO. The emulation is a stream decorator that sees real ciphertext, including the handshake. |

I measured each part of the batching by removing it, in alternating runs of `transport_benchmark` on a shared 32-core AMD
EPYC virtual machine. The variant with 16 KiB system calls approximates `asio::ssl::stream`. Ranges of three runs, one
connection, one network thread at each end, CPU of both ends:

| Variant | 100 B, million messages/s | 40 KB, MB/s | 40 KB, CPU µs a message |
|---|---|---|---|
| Shipped: frames packed into records, 256 KiB system calls | 2.74 to 3.04 | 811 to 848 | 90 to 94 |
| 16 KiB system calls | 1.83 to 2.01 | 588 to 665 | 120 to 122 |
| A record for each frame, 256 KiB system calls | 0.45 to 0.66 | 712 to 824 | 89 to 98 |

Packing frames into records is the large gain, and only for small messages. Large system calls save about a quarter of the CPU
for witnesses.

A connection reaches about 0.8 GB/s, and the reference load of a producer is a small fraction of that, so I stopped there. Each
direction still copies the payload twice in user space, apart from the cipher.

OpenSSL does not count records against the AES-GCM limit of 2^24.5 per key
([openssl#23566](https://github.com/openssl/openssl/issues/23566)). At 200 MB/s a connection reaches it in about half an hour,
so each session sends a KeyUpdate every 2^16 records.

## Network threads

For one connection, a network thread makes nothing faster:

| Network threads | 100 B, million messages/s | 40 KB, MB/s | 40 KB, CPU µs a message | 1 MB, MB/s | Round trip, µs |
|---|---|---|---|---|---|
| 0 | 4.37 to 5.09 | 848 to 931 | 79 to 82 | 856 to 880 | 150 to 166 |
| 1 | 2.74 to 3.04 | 811 to 848 | 90 to 94 | 710 to 780 | 495 to 582 |

The likely cause, which I did not profile, is that each handoff is a wake-up. Round trips are noisy on this machine: across all
variants they ranged from 59 to 910 µs. The threads take TLS off the protocol thread and spread many connections. So
validators and provers default to 0, and producers to 2.

## Which connection wins

Both ends may dial at once, and a restarted peer dials while its old connection still looks alive. These options were compared by
reasoning about their interleavings; only the last was built.

| Rule | Problem |
|---|---|
| The newest connection wins | In a simultaneous dial the ends see different orders, each closes the other's choice, and both redial |
| The lower node's dial wins | The link goes up on the other dial, carries messages, and is then replaced: a flap that loses them. A restarted higher node is refused until the old connection times out. |
| Only the lower node dials | Validators without an address cannot be dialled, and either end may be the only one that needs the link |
| One end selects, and hellos carry a process id | Handles restarts, but a peer that timed out without restarting looks like a simultaneous dial |
| One end selects, and hellos carry a session id that changes whenever the link is given up | Chosen |

The selector's hello doubles as its acceptance, so selection needs no extra frame. My first draft compared only the remote
session id. With two connections per link, an end that changes its own id between them would then keep a connection that the
other end drops, so both ends compare the pair.

Two processes with one key still replace each other's link forever. The backoff resets only after a link has lasted 1 s, which
bounds the rate.

## Timeouts

Timeouts count ticks instead of comparing clock readings. A process that resumes after a pause gets one tick, and reads what has
arrived before it can declare any peer dead. All connections of a process tick at the same instant, so an idle relay's timers
wake it once a second, however many children it has.

## Home link

| Option | Result |
|---|---|
| `tc netem` | Not built: it needs root, and a class for each of thousands of processes on one interface |
| One first-in first-out queue per validator, with a window per connection | Rejected on paper. With 40 children, 256 KiB proofs and 128 KiB windows, the last child gets its first byte after 4.2 s, close to the dead-link timeout. |
| Connections reserve the link in turns of 16 KiB | Chosen. The same child waits 0.5 s. |

Measured goodput is 1.20 MB/s up and 6.00 MB/s down; the packet headers alone allow 1.207 and 6.03.
