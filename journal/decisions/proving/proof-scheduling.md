# Proof scheduling

> Later: [Lateness](lateness.md) has the present rule for overdue ranges, and [prover jobs](prover-jobs.md) the witnesses.

Decided 2027-01-07.

## Problem

At 150,000 transfers/s and the `reference` profile there are about 4,700 segment proofs and 1,600 merges a second, on more
than 160 cores in four failure domains. A takeover must reuse finished proofs, and slow proving must not look like a dead
leader.

## Who assigns what

| Option | Calculated cost | Verdict |
|---|---|---|
| The leader assigns each segment and merge, and replicates each proof | 6,300 KiB/s of proofs to each of 15 producers, 94 MB/s from the leader, and a round trip of 20 ms at every merge level | Rejected |
| Fixed assignment by position, without messages | No messages, but every producer must agree on who is up and how fast, and one slow prover sets the pace | Rejected |
| The leader leases contiguous ranges, and each producer splits and merges its own | About 300 range proofs a second, each sent to 15 producers by its maker | Chosen |

Contiguous ranges also suit the state tree. A producer moves it in bulk to the start of its range, in small steps through
the range, and in bulk to the end of the block.

A lease is one segment for each prover thread of the lessee, so it takes the time of one segment and its merges. When the
provers keep up, leases leave together with the manifest and add no round trip. [Segment size](segment-size.md) has the
measurements that later refined the size of leases and the choice of lessees.

## Telling slow proving from a leader that does not schedule

I first wanted followers to prove an overdue block themselves. With uniformly slow provers all 15 would do so at once, and
make a backlog worse. The rule is instead local: a follower complains only if the oldest block is overdue *and none of its
own leases is slow*. An honest leader doubles the number of lessees of an overdue range, so after four rounds most
followers either hold a slow lease, and stay quiet, or have finished it.

An earlier version of the rule required the follower to be idle. A lying leader could defeat that by leasing useless
ranges forever.

## Witness size is not bounded by the segment size

An account may have 1,024 nonce ranges, 16 KiB. A `stark` segment of 4,096 such senders has a 64 MiB witness, over the
message limit, so users could have made a block unprovable. A segment whose witness passes 8 MiB is split in half.
