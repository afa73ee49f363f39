# What a vote costs a validator

> Later: Incremental sums of keys were [built](../network/vote-hubs.md#cpu-time).

## Problem

A validator may use 12% of a core and a relay 30%, at about ten proposals a second. The full-size measurement also runs 62
validators on each 8-core host with one disk. There, each millisecond of CPU per proposal is 8 ms of queueing in each round,
and two syncs per vote are 1,200 a second.

## Roofline

`validator_benchmark`, real cryptography, 4,000 validators, a certificate of exactly a quorum, two headers, one proof and
eight attestations. One run on a shared, saturated machine.

| Step, per proposal | Work that cannot be avoided | Before, ms | Now, ms |
|---|---|---|---|
| Decode, hash, leader's signature | One Ed25519 check | 0.05 | 0.05 |
| Justify: keys | 1,333 additions in G1 | 0.94 | 0.38 |
| Justify: the rest | Decompression, hash to G2, two Miller loops, one final exponentiation | 1.24 | 1.24 |
| Proof and custody | Nine Ed25519 checks | 0.45 | 0.45 |
| Sign | Hash to G2, one multiplication | 0.37 | 0.37 |
| Voting record | One write and one sync | Two syncs, not timed | 0.08 CPU, 0.18 elapsed |
| Sum without the record | | 3.05 | 2.49 |
| A relay's group of 20, in one batch | 20 decompressions, one pairing check | | 3.9 |
| The same in four batches, as with a 20 ms flush | Four pairing checks | | 9.9 |

That is 2.6% of a core for a validator and 12% for a relay, before sockets, TLS and wake-ups, which were not measured. By
reading the code, a proposal wakes a validator's threads about ten times: two messages, and four jobs (justify, extension,
record, header append) with their completions. Its one timer adds ten wake-ups a second, so it was left alone.

## Options

| Change | Gain by itself | Verdict |
|---|---|---|
| Sum the absent keys with blst's bulk affine addition | 0.56 ms of CPU, for clients too | Done |
| Sum keys incrementally from the previous signer set | At most the remaining 0.38 ms, and needs state shared by threads | Not built |
| Verify the justify and the extension on two threads | Up to 0.45 ms of latency a round, computed | Done; it also keeps a relay's vote batches from waiting behind them |
| Sign during the sync | At most 0.37 ms of a 230 ms round, for one more job | Not built: computing the signature after the sync is the simpler guarantee |
| Sync during verification | The same order | Not built: the record would hold a lock that is not verified |
| One sync instead of two | Half of the syncs | Done |

## One sync

Two alternating slots need one sync, but were [rejected](consensus.md#voting-record) because an unreadable slot is either
torn, and must be ignored, or corrupt, and must not be. A checksum per record cannot tell which. A checksum and a sequence
number in each 512-byte sector can:

- A synced write leaves one sequence number in all sectors of its slot. Corruption only makes sectors invalid.
- So two valid sectors with different numbers prove that the slot's last write was never synced, and that no signature
  left under it. That write began after the other slot's record was complete, so the other slot covers every signature.
- A slot still holds two copies in separate blocks, now written by one call. Each sector is taken from either copy.
- In every other case the file counts as an empty disk, which is always safe.

| Fault | Two copies, two syncs | Two slots, one sync |
|---|---|---|
| Power cut during a write | Old or new record | Old or new record |
| One flipped bit, or one lost block | Newest record | Newest record |
| A flipped bit in each copy | Empty disk | Empty disk if in the same sector of the newest slot, else newest record |
| The file reverts to an old image | Undetected; the restart rule covers it | The same |

Two details came from trying to break the argument. A new sequence number is above those of torn writes too, or two torn
writes could combine into one complete record. And a file that counts as empty is truncated and synced before its next
write, or a torn write over the unreadable slot would "prove" that the outdated record beside it is the newest.

The test makes 5,000 writes, cuts the power at random points with byte-wise and sector-wise tearing, flips up to five bits
after each, and requires that a loaded record is never older than the last completed write.

A second reading found a case outside that table. After a failed sync, [Linux keeps the write in its
cache](../storage/block-log.md#readable-is-not-durable) but never retries it. A restarted validator would load that record and write
the next one over the only slot with its last signed record. If a power cut tore that write, the record before the signed
one would be loaded. So the first update of a process writes the loaded slot again, with the same bytes, and syncs it.
Requiring the torn slot to hold a number below the loaded one would need no sync, but would turn repeated torn writes into
an empty disk.
