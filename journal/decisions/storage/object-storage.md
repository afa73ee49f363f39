# History in object storage

Decided 2027-01-10.

## Problem

At 150,000 transfers a second, each of four archives grows by about 650 TB a year, and a cluster that lost every disk lost everything since its last backup.

## Unit of an object

| Option | Verdict |
|---|---|
| Segment files, as a backup copies them | Rejected: a segment closes after 51 s at peak and 34 minutes when idle, has abandoned forks, and differs between holders |
| Packs of a few seconds | Rejected: holders would choose different boundaries, so a read needs a listing or an index, and two holders upload everything twice |
| One object for each block | Chosen. The key follows from the header, so any holder can write, read or repair it without coordination. It costs 1.7 million PUTs a day at 20 blocks a second. A block is about 0.8 MB at peak. |

The object is the record of the block log, whose table of offsets gives a chunk of 64 transactions in two range requests. Whole blocks would
cost a statement page of 100 entries up to 80 MB.

Headers and certificates are separate objects, because holders have different certificates for one header, and a restore without old blocks should
need one request for 1,024 headers.

## Branches

| Option | Verdict |
|---|---|
| A prefix for each generation | Rejected: either each generation ships all history again, or prefixes inherit ranges. An undeclared rollback has no generation and would overwrite. |
| Keys by height, with conditional writes | Rejected: the new chain could never write the lost heights |
| A hash in each key | Chosen. Branches share exactly their common prefix, and a download follows parent hashes, so it cannot mix them. |

Only the choice of the newest branch needs more. One mutable head for each holder would fall after a restore, before the generation starts, and hide the lost
chain. So each process writes its own head, under a random name. Timestamps can fall and views restart with each epoch, so heads are ordered by generation and
then by height. A conflict within one generation is an error.

A shipper stores no progress. A file of it would be wrong after a restore or a replaced bucket. It searches for the last segment whose headers are in the store, and
checks its last run again at each step. The first version forgot to write its head again after the bucket was emptied; a unit test found that.

## Deleting local blocks

Pruning deletes the index too, and then nothing maps a key to its height. Offloading therefore deletes only blocks, like sharding, and queries use the same
`RemoteReads`, so no reader thread waits for a store. The index stays on the archives: 27 of 134 bytes a transfer. Moving it needs immutable index
files that can be searched remotely, and was not built.

A `read_block()` that falls back to the stores was the first idea. It would have let an outage block the threads that serve new blocks and queries, and made
each start scrub the whole history over the network. Callers that may wait now say so with `fetch_block()`.

Four archives that read one bucket would pass four custody checks with one copy. So an answer for an offloaded block needs three stores. The offloaded
height rises as soon as three stores have acknowledged a segment, and only the deletion waits for the read-back. Otherwise a holder with a new disk would fetch
the whole history from its peers faster than it could verify and delete it.

## Client

Debian 12 has no S3 library for C++. Its libcurl 7.88.1 signs requests, but adds no `x-amz-content-sha256` and does not canonicalize a query. The manual of that version
says that a supplied hash header is used. The tests list over 1,000 keys from MinIO, which covers a signed continuation token. Snapshots go in parts of 8 MiB that
are named by their hash, instead of multipart uploads, so page files that snapshots share are stored once, and a crash leaves no open upload.

## Measured

[The manual](../../../docs/reference/performance.md#object-storage) has the figures. The lag is almost all the interval of 1 s. Shipping to three stores cost about 0.7 cores
at 150,000/s, because each store's thread reads, encodes and hashes the block again; sharing that was not tried. Catching up ran at 20 times the chain's block rate.

The benchmark also kills every node and compares the download with the last final block. Those runs gave 752, -252 and -252 ms, and are invalid: the reference was a
validator's `finalized_height`, which trails the holders'. It now asks a producer. Three runs with `--rate 10000 --seconds 5 --wallets 100000`, on a
shared machine, then lost 150, 356 and 100 ms of blocks.
