# Attempts in the outcome index

## Problem

A client without a store asks "what happened to this key?", and must get the receipt of whichever transaction used it: the wallet's own, one that it
cosigned, or an import. The id store says only whether an attempt is used. The index found receipts by (sender, nonce), and relied on dense nonces for its
size. A payout looks up a million consecutive keys before it pays, at 126,000 a second or more.

## Options

| Key of a row | Bytes for each id | Verdict |
|---|---|---|
| Account, id and attempt | At least 24 incompressible ones for a random key, and a row for each consecutive one (calculated) | Not built |
| Account, time, a fast 64-bit hash of the digest, and the number's page | As the last option (calculated) | Not built. The ledger accepts any 28 bytes as an id, so an owner could make thousands share a fast hash, and one look-up would read thousands of chunks. |
| Account and the whole slot | 12 more than the last option for a key that is not consecutive (calculated) | Not built |
| Account, the slot's time, and 8 bytes of the slot's hash | 0.96 consecutive, 17.2 UUIDv7, 17.7 random (measured) | Chosen |

The sizes are the growth of the tables for 102,400 payments of one wallet in order, account rows and outlines included:
`history_tests --gtest_filter='AttemptIndexTest.Size*'`.

The slot is already a cryptographic hash of 64 consecutive numbers and the attempt, so one row holds their runs. Two slots share 8 bytes after 2^32
hashes, which a counterparty who chooses invoice numbers can afford. The index therefore returns every candidate, and the reader checks each against the
chunk, which it has to load anyway. A collision costs one more chunk, and never a receipt.

The rows have a prefix of their own, and earlier versions cannot have indexed a block with ids. So the index keeps its format version, and an existing one
opens without a rebuild.

## A wrong guess

I expected the time prefix to make UUIDv7 rows clearly smaller than random ones. It does not: the fingerprint and the chunk dominate both. What it
gives is locality, since each batch's rows of a wallet lie after those of the batch before.

## Order of reads

Bulk look-ups sorted their keys, which is the order of execution for nonces. For ids it is a random order of series, and for UUIDs of single payments. The
reader now keeps the client's order for attempts, and continues its search in the last chunk from the last match.

## Rate

`payout --dry-run` of a million consecutive keys, which also parses the file and verifies every proof. Four producers and the client shared 32 cores with
other work, at a load average of 44 to 60.

| Keys | Seconds, three runs | Keys a second | CPU of all producers for each key |
|---|---|---|---|
| Unused | 1.8, 1.5, 1.6 | 570,000 to 680,000 | 1.7 µs |
| Paid, with receipts | 5.8, 5.6, 6.1 | 165,000 to 179,000 | 16 µs |

The CPU time of a paid key is five times my estimate, and I have not profiled it.
