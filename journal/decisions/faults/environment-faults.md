# Name servers, descriptors, full disks and careless HTTP clients

2027-01-08. Each of these stopped a node or a cluster in a reproduction with real processes.

## Host names

Asio runs all look-ups of a context on one thread, and the connect timeout of 4 s included the look-up. One name that took 10 s
to fail therefore blocked every other name, and a resolver that took 5 s prevented every connection.

| Option | Verdict |
|---|---|
| A longer timeout | The names still queue behind each other |
| c-ares | Asynchronous, but bypasses the system's name service switch, and adds a dependency to the validator |
| A thread for each name that is being resolved, and the last addresses as a fallback | Chosen. A look-up outlives the dial that started it, so the next dial profits from a slow answer. |

The threads are detached, because `getaddrinfo` cannot be cancelled and a command must exit promptly. The dialler therefore polls
the result, starting at 1 ms, instead of letting a thread post to a context that may be gone.

## Descriptors

The connection limits added up to over 3,000, whatever the process's limit was, and a failed `open` of the next block file is
fatal. Refusing to start under a low limit would break a default shell, so the limits now scale down. Eviction is asynchronous and
can overshoot, so the listener also drops any connection whose descriptor is in the reserved range.

## A sudden full disk

Three sudden fills of a tmpfs under load ended two of four producers, with an assertion in Debian's RocksDB after a failed write.
Wrapping its file system to hide write errors would only move the failure to the sync. The daemon now handles SIGABRT: if the disk
is full, it says so and executes itself again, which leads to the normal wait for space. In the same experiment one producer
aborted, and all four were running afterwards.

## HTTP memory

Bodies were reserved at their announced size from one shared budget, and responses were not counted at all. One quota class now
covers received bodies, unfinished requests and unread responses, and no token holds more than remains free. Evicting the oldest
slow reader was the alternative, but it would let a flood abort another token's download. A written response also kept its
buffer for as long as the connection lived, because assigning an empty string does not release capacity.
