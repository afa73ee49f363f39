# Readiness and the restoration of history

Decided 2027-01-08.

## Problem

An independent check erased the four producers of a default cluster in turn, after 1.5 million transfers. Each erasure waited
for `/readyz`, `attesting` and a `healthy` diagnosis. Up to 680 final blocks and 10 of 15 sampled receipts were gone,
`diagnose` still said `healthy`, and one more restart halted the chain. All three signals meant "has the current state", which
a snapshot gives in a second. No holder knew which blocks it lacked: the backfill's position was the index, and a deleted
block file under an intact index was found only by a scrub of 15 MB/s.

## Signals

| Option | Verdict |
|---|---|
| Keep `/readyz`, and add a signal for history | Every existing orchestrator goes on losing data |
| Neither serve nor attest until the history is back | A day of history is 2 TB, so a producer would be out of the quorum for days |
| `/readyz` and `attesting` include history; `/servingz` and `attesting_new_blocks` are new | Chosen. A load balancer that is not reconfigured loses one producer's capacity, and no data. |

A new member used to attest nothing until it had the history up to its admission. That also excluded it after every later
disk replacement, and for good if one old block was lost. The rule is gone. It did delay the removal of the last old holder;
the review of a change now counts a holder without history as offline.

The inventory compares the listing of the block files with the final headers, and reads no block. Reading all of them would
make every restart wait for the scrub. Corruption inside a file therefore stays invisible until something reads it.

## Order and sources

The index needs blocks in ascending order, and safety needs the rarest first. They are now two stages: the restorer writes
blocks in any order, and the cursor follows it. Heartbeats carry ranges of stored heights, normally one.

Requests went to a random holder. With two silent holders of seven, a third of them took 250 ms, and each blocked the ascending
window of 16. A list of suspects needs a threshold, and pays a full timeout before it acts. Ranking by the time since a holder's
first unanswered request needs neither, and also spreads load by latency.

One producer of seven was erased after about 1,200 blocks, on loopback. The times run from its start to a complete history,
on a shared 32-core machine. The versions were not run alternately, so only the two times of one run are comparable.

| Version | Load average | Honest peers, ms | Two silent peers, ms |
|---|---|---|---|
| `f0f3f5e` | 24 to 45 | 212, 215, 842 | 18,225, 16,817, 17,310 |
| Ranking by delay | About 100 | 663 | 820 |
| Also an early retry, once another holder has delivered in a quarter of the time | 80 to 95 | 985, 683, 790 | 856, 529, 852 |

The gain of the early retry is within this noise; it can save at most 200 ms for each kind of request. A silent snapshot source
now costs 0.5 s instead of 3, which this chain was too short to exercise. The erasure of four producers in turn now keeps three
copies of all 1,491 blocks, and all 15 receipts.

## Lost blocks

Three separate rules stopped a chain whose state was intact: a start ignored snapshots above the index, a skip needed an index
that covers the snapshot, and a short replay was preferred to a download even when it could not proceed. All are removed. A
cluster that loses every index now recomputes results on a second copy of the accounts, after 10 s, instead of replaying.

The first version left the index waiting at a lost block, on the guess that new receipts do not need it. The simulator showed
101 of 8,755 transfers without a receipt: a client that resends after a restart is answered from the index. The index now
skips lost blocks, and records the bounds of the gap so that no statement omits entries silently. Treating the gap as pruned
would have been less code, but drops the intact receipts below it.

Readiness that waits for a lost block never returns. A block counts as lost only when every member is running and has listed
its disk, because a holder that is down may have the last copy.

## Deleted data

Writes and syncs succeed on deleted files. Checking the link count in every sync would cover all files, but a repair that races
with pruning legitimately syncs a deleted segment, and a lock against that would hold attestations up while gigabytes are
unlinked. The block store instead checks the path after each commit, unless the segment is pruned. The node halts instead of
starting afresh, because the path may be the mount point of a disk that has gone.

## Replacement at peak load

Eight producers on separate 8-core hosts were erased in pairs, at 150,000 transfers a second over 40 million wallets. Pairs halve the
length of a run, which the disks of 24 GB limit. Every transfer got a verified receipt. At each erasure, all six other holders had every
final block in their files; one holder's listing of run 2 was not collected. I stopped the audits of the first two runs for lack of time.

| Run | Commit | Erasures, seconds into the load | Erasure to ready, s | Worst p99 of one second |
|---|---|---|---|---|
| 1 | `f243791` | 20 to 62 | 9 to 18 | 1.1 s |
| 1, second pass | `f243791` | 168 to 313 | 31 to 56 | 11 s |
| 2 | `909f397` | 110 to 184; the last pair after the load | 20 to 44, and one of 120 | 1.6 s |
| 3 | `909f397` | 30 to 103 | 9 to 48 | 0.7 s |

The 11 s were a fault that small tests cannot show. A producer took its provers back with its first heartbeat, and left them idle
while it replayed. Two of the four prover hosts were 89% and 99% idle, and the other two fell behind. A producer over 100 blocks
behind now passes them on. Giving provers only to holders that claim the current state was rejected: after a restart of all, one liar
would get every prover, and the others need finality to become current.

I had expected the state to come long before the history. The two times were equal in every case. In the logs that I read, replay from
the genesis overtook the download of the snapshot of 2.26 GB. So these runs do not measure a backfill behind a snapshot at peak.

**Open.** The producer of 120 s, on a host with 20% steal time, received under 32 MiB/s. The rate limit halves for each source
separately, so it abandoned eight downloads from seven sources, 1.7 GB in all. Halving on every failure would let faulty sources lower the
limit for an accomplice. Halving after each f + 1 sources would not, and pausing the replay would leave the link to the download. Neither
was tried.
