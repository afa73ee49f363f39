# Pushing outcomes to subscribers

## Problem

A waiting `GET /v1/outcomes` checked the finalized height every 20 ms, and queried the index after every block. 1,000 idle streams took a
third of the protocol thread. A closed one was noticed by a `poll()` every 250 ms. The aim is 50,000 subscribers on one node, 20,000 credits a second, and 50 ms
from the release of a block to its subscriber.

## Options

| Option | Result |
|---|---|
| Wake each concerned stream, and let it query the history | Not built for subscriptions. A query waits for the index and reads a chunk from the block log, and statements were measured at 675 pages a second. Long polls do this, because each ends after one page. |
| Match blocks on the protocol thread | Not built: two hash look-ups for each transfer, on the thread that saturates first |
| **Match each block on a thread of its own, and format events from the block in memory** | Chosen. That thread took 3 to 4 µs for each transfer at 5,000 a second, with 6,000 subscribers. |

## Design

- The history is the only source of truth. The feed may drop any block if it says so, and the subscription then queries from its position. That one rule
  covers a slow reader, a lagging feed, a replaced state, an unreadable certificate and a resumed cursor.
- A notice holds its block weakly, and the feed keeps a block for one second. A slow reader thus holds one part of 1,000 entries and 64 notices. Blocks finalize
  in groups, so without those notices even a fast reader would fall back to the history whenever two blocks arrived during one write.
- Adding and removing a watcher are jobs in the queue of the blocks. The index needs no lock, and each watcher sees exactly the blocks after it was added.
- A subscription claims only a prefix of the final chain, so its queries name a last height and need no confirmation by the holders. A node that is not ready for 2 s
  ends its subscriptions instead.
- Each token runs 64 such queries at a time. Otherwise a reconnection of all apps would overflow the queue of 1,024 queries.
- The check of revoked tokens visited every session four times a second. It now runs only when the registry changes or a token expires.
- The heartbeat is an `id` line. It keeps proxies from closing the stream, and an idle cursor above the pruned height.

## The SDK

An event cannot show that nothing is missing, so the SDK uses events only to start its existing round, which proves the balance and compares two producers. It subscribes at
two producers, so one that withholds events delays nothing. With a single subscription, the round would have had to repeat every 2 s as before.
