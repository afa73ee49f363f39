# Counting and checking object stores

**Problem.** `healthy` and the copy counts rested on acknowledged uploads. Testers showed six stores from which no restore worked, and one copy that counted as five.

## The claim of offloaded blocks

A holder must offer its offloaded blocks to peers, without counting as their copy. Holders of 0.3.0 must keep decoding its heartbeat.

| Option | Verdict |
|---|---|
| A new field in `HistoryClaim` | Changes the members' protocol |
| Withdraw the claim below three stores | Peers would take blocks for lost that two stores deliver |
| A last, empty range `{height + 1, copy_count}` in `stored_ranges` | Chosen. 0.3.0 ignores empty ranges. The next protocol version should make it a field. |

Holders do not know whether their stores are the same, so all stores together count as at most three copies. N copies need N holders that claim so many: taking the highest claim
would let one faulty holder permit any removal.

## Loss

Only the operator knows whether an unreachable store is gone. A store is lost when it leaves the file, or after 30 minutes without a passed check. A segment stays offloaded until all its blocks
are on the disk again, because the holder reads no store above its offloaded height. Only if other holders have the segment on their disks does it leave the fetch to the usual repair.

## The check

| Option | Verdict |
|---|---|
| Listing keys | Cheap, but misses corrupt and unreadable objects |
| Heights in ascending order | Misses the short runs, and chases a growing chain |
| The walk of `download`, from the head down | Chosen. A pass has a fixed end, and needs no local headers. |

The rate of 32 objects a second exceeds the 20 blocks of a busy chain. No throughput was measured. On three overloaded cores, five holders with three stores did not offload a
segment in 200 s, so scrubbing now slows to a step every 8 s while the offloader reads blocks back. A failed or repairing step stops the store's lag from resetting, so the existing alert covers it.
