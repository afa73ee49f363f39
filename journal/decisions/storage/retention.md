# Retention, custody challenges and backups

> Later: A soak test of one hour [passed](../../../docs/operate/retention.md#soak-test). [Removals](../ordering/custody.md#removals) now protect pruned blocks.

## Problem

Peak load writes 2 TB of blocks a day to each holder and 1.5 GB of headers to each home validator, and nothing was ever
deleted. An empty node fetched every header since the genesis, 512 in each round trip: a year at 20 blocks a second is 1.2
million round trips, or 7 hours at 20 ms. These are calculations; no such chain was built.

## When a block may go

| Rule | Verdict |
|---|---|
| The custody certificate named an archive | It says nothing about today's disk. |
| Archives advertise their indexed height | An archive whose files were deleted under it still advertises. Kept only for blocks that the producer never had, where no copy is lost. |
| Challenge a sample of each segment | Cheap, but it finds a single bad block only by luck, and pruning is irreversible. |
| Challenge every block (chosen) | Reading and verifying a peak block takes 1.2-1.5 ms in the storage benchmark, so 16 producers cost an archive about half a core before hashing. Archives do not prove, and can spare it. |

Three passing archives are not three copies, because one can fetch on demand what it is asked for. Sealed replicas would prevent
that, at the price of slow encoding on every block. A fourth archive is simpler, and is the default.

My first sketch hashed the nonce followed by the data. BLAKE3 is a tree, so a holder could keep the first chunk and a few inner
nodes and answer for ever. The nonce is now the key. The answer also hashes the holder's index over that digest, so a forwarded
challenge is useless, and the challenger still hashes the data only once.

A round ends as soon as enough archives have passed. Otherwise one silent archive would hold each round of 16 blocks to the
timeout of 5 s, below the 20 blocks a second that arrive.

## One commit point

Blocks, headers and the index could each record a pruned height, and disagree after a crash. Only the header store does. Every
read of old data begins with its header, so each path gets the `pruned` error without knowing about pruning.

Deriving the height from the oldest file would need no marker, but a lost oldest file would then pass as pruned on a node that
must keep everything.

The crash test found one fault: after a power loss, the removal of a segment's header file was durable and that of its
certificate file was not, which leaked the file for ever. The directory is now synced between the two.

## Skipping headers

A skip to an arbitrary height leaves a hole at the start of the newest segment, which recovery would take for a torn file. A skip
to a segment boundary needs no new format: the gap is missing files, which header repair already restores. Repair had to
change in one way. It always continued a gap before looking at other damage, so the header of the required snapshot would have
waited for the whole history.

A validator that skips in the view of its last vote can no longer show that a new tip extends that vote, and would stay silent
until a view change. A finality certificate more than K rounds above the vote replaces it, as after a restart.

## Results when every index is lost

Reloading the genesis in place would rebuild the index with existing code, but on all holders at once, so finality would stop for
the whole replay. A second executor in the background costs another copy of the accounts and no tree. It starts only after 10 s
in which live holders have nothing to offer.

## Snapshot interval

At 40 million wallets a snapshot is 2.26 GB. The table is calculated from 150 bytes and 1.3 µs of replay for each transfer (the
commit figure of the ledger benchmark), with the mean interval at seven eighths of the nominal one. It was not measured at peak.

| Nominal interval | Snapshot bytes for each block byte | Replay of the median holder | Longest replay |
|---|---|---|---|
| A quarter of the accounts (before), with holders in phase | 1.7 | up to 13 s | 13 s |
| Two fifths (chosen), spread and paced | 1.1 | 12 s | 23 s |
| Half, spread and paced | 0.9 | 14 s | 29 s |

A restart also takes about 9 s without any replay, and finality needs 8 of 16 holders. Spreading the first snapshots evenly over
the interval makes the median count instead of the longest replay. Half would leave little of the 30 s for a lagging leader. A
pause of 4 ms after each chunk of 0.9 MB lowers the write rate from about 650 MB/s to under 230, and ages each snapshot by about
2 million transfers, which the table includes.

## Soak rehearsal

`bench/soak.py --seconds 360 --rate 2000 --validators 7 --wallets 100000 --archives 4 --provers 2`, with a retention of 512
blocks and a snapshot every 60,000 transfers, on a busy machine. Each cell has the medians of the last three quarters.

| Role | Memory, MiB | Descriptors | Disk, MiB |
|---|---|---|---|
| Producer | 131, 133, 133 | 54, 58, 62 | 40, 42, 46 |
| Archive | 131, 132, 132 | 54, 62, 70 | 74, 116, 158 |
| Validator | 14, 14, 14 | 22, 22, 22 | 1.5, 2.6, 3.6 |

The p99 was 203, 171 and 188 ms. The script failed on the archives' descriptors. The growth matches two bounded caches that
had not filled, of 16 block segments and of index tables, but six minutes do not show that it stops.

## Backups

| Method | Verdict |
|---|---|
| An endpoint that makes the node write a checkpoint | It needs authorization, works only while the node is healthy, and puts work in its process. |
| Hard links inside the data directory, copied later | It writes to the node's disk and pins pruned files. |
| Copy in dependency order, and repeat if a needed file went (chosen) | Every store already recovers from a crash, so the copy only has to look like one. |

The voting record is left out on purpose. A validator with an old record may sign a Join during a mass restart and then counts as
faulty stake; one without a record signs nothing until it has caught up.

Unchanged files are recognized by inode, size and change time. A file changed in the last 2 s is always copied, since a second
write within the timestamp's resolution would be invisible.

## Independent review

The review read the code, and ran random seeds. Each fault got a test that failed before its fix.

| Fault | Found by | Fix |
|---|---|---|
| After the loss of `pruned-height`, the index claimed heights whose rows it had dropped. Look-ups failed for ever, and nothing kept a statement from omitting those rows. | Reading | The index records its own pruned height, and is discarded if the headers' is lower. |
| A validator under 256 headers behind asked only for headers by hash, which its upstreams had pruned. It stalled until its lag reached the threshold for a skip. | Seeds 511 at `ae029b4` and 2623 at `b7dac5a`, the latter the only failure in 3,000 | The two kinds of request alternate after failures. |
| A producer offered no skip while its pruned height lay in the newest header segment: up to 8,192 blocks of waiting. | Reading, while fixing the above | It serves the pruned headers of a segment that it still has. |
| A validator reported the height after a skip before it had pruned the gap. | The new test | Both happen in one job. |
| A pruned producer that became an archive never restored the history, although the errors named it. | Reading | An archive removes the file at its start. |
| The error `pruned` named the archives of the genesis. | Reading | The header store gets each epoch's membership. |
| Block and header queries said `unavailable`, and a resubmission over HTTP named no archive. | The history checker | They use the same error and hint. |

Testing for the outline of the first unpruned height would have needed no new row in the index. It was rejected because
compactions drop rows in any order, and a skip leaves a hole in the middle.

A client with selected producers now dials the other archives at the first `pruned`. They stay out of its pool: otherwise one
lie and a firewall would leave a client of one producer waiting for a second refusal.
