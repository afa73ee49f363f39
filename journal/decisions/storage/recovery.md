# Recovery

> Later: A start now loads the newest snapshot. [History readiness](history-readiness.md) has that, and runs at peak load.

Decided 2027-01-07.

## Problem

An empty producer replayed every block from the genesis. A day at peak load is 13 billion transfers, and the target is a
current state within 120 s. Reading the code showed three more faults: a corrupt old header made a replaying producer
throw at every start, nothing read old blocks until a client needed one, and an erased holder never got back the dropped
blocks that it had attested.

## State transfer

Only the chosen option was built; the other rows are reasoning, not measurements.

| Option | Verdict |
|---|---|
| Download and restart the process | Simple, but consensus forwarding stops, and it needs a supervisor |
| Load the new state beside the old one | No fallback needed, but 10 GiB at 40 million wallets, against a limit of 8 |
| Chunks from several holders, each with a Merkle proof | Finds a lie after one chunk, and resumes after a failure. It needs snapshots at common heights, but producers write theirs at different times on purpose, and it needs old tree nodes. |
| One file from one holder, verified when it is loaded | Chosen. A failure repeats at most the 10 s of a download. |

A wrong snapshot is found only after the old state was released, so each liar costs one download and two loads, once.
Hashing during the download would avoid the loads, at the price of hashing every honest snapshot twice.

The first bound on a download was the account count that the skipped headers allow. That is useless after a few billion
transfers, and a liar could have exhausted the memory of the loader. The state root is a hash of the account count and the
tree root, so a snapshot now stores the tree root, and its first chunk proves its size.

The server streams records instead of byte ranges. It so verifies its own checksums, and a holder with a flipped bit
removes the file instead of being banned as a liar.

### When to download

Replay continues during a download, which makes the threshold uncritical and bounds the harm of a slow source. The first
run with 40 million wallets showed this by accident: the threshold was set to 100,000, and replay of 885 blocks with about
350,000 transfers overtook the download after 1.0 s and 171 MB. Download and load take 14 to 17 s, in which that rate
replays 5 to 6 million transfers. The first default, half the account count, would have left up to 100 s of replay under
peak load; it is now a quarter.

## History

| Question | Options | Choice |
|---|---|---|
| How to index skipped blocks | Execute them on a second state; copy a peer's index files; fetch each block's results | Results: 2 bytes for a transaction, verified by the outcome root. A second state doubles the memory, and index files cannot be verified. |
| Where to keep the backfill's position | A file of its own; the index | The index, which takes a block only after it was read back from the disk |
| Which snapshot to load at a start | The newest; the newest that the index covers | The latter, then a skip once a peer advertises its index. It costs a second load after a restart during backfill, but a cluster that lost every index rebuilds it without a special case. |

Fetching alone cannot finish a backfill: peers advertise their indexed height every 100 ms, and two more blocks are final
by then. The cursor therefore keeps the last 256 live blocks, and hands over from memory.

An attestation used to claim all ancestors. A synced producer would then have been useless for custody until its backfill
ended. Final blocks already had their certificate, so the claim now covers the unfinalized ancestors.

## Headers

Header records have a fixed size, so they are rewritten in place, from the `FinalityProof` that catch-up already uses.
Truncating at the damage and catching up again was rejected, because it lowers a node's finalized height by any amount.
A restored segment has a certificate only every 512 heights, which lengthens the receipts from it. A test that deleted the
certificate file of a restored segment found nothing to repair for that reason.

## Measurements

4 producers, 4 provers and 4 validators with the profile `dev`, over loopback, pinned with the load generator to 6 cores
of a 32-core machine with a load average of 45 to 80. A follower was killed and erased three times in each run.

| Wallets | Load | Download | Load and verify | Ready after | History after | Peak memory | Clients' p99 |
|---|---|---|---|---|---|---|---|
| 1 million | 10,000/s | 0.63, 0.63, 0.57 s | 0.18, 0.17, 0.16 s | 1.6, 1.5, 1.6 s | 2.3, 2.5, 2.3 s | 0.24 GiB | 301 ms |
| 40 million | 8,000/s | 10.2, 11.1, 8.7 s | 7.2, 6.1, 5.0 s | 23.2, 23.8, 21.5 s | | 5.2 GiB | 300 ms |

With 1 million wallets, the erased producer returned the receipt of a payment from before the erasure each time, and the
audit passed. With 40 million, the chain was too short for a download to win, so the first 1,024 blocks were deleted on
all holders; that run has no complete history and no audit. Peak memory was the same as in the run that only replayed, so
the two states did not coexist. About 5 s of each recovery load the genesis accounts, which are then released unused.

Not measured: peak load, where up to 10 million transfers follow the snapshot; a real network; a cold disk; and a long
chain, where fetching 512 headers in each round trip of 20 ms takes over a minute for each day of history.
