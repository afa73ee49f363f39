# Why execution is not pipelined by range

2027-01-09.

## Problem

With short vote rounds, proving is on the critical path. At 150,000 transfers a second under `reference`, its simulated p99 is 97 to 105 ms
(seeds 21 to 23), against a [floor](segment-size.md#roofline) of 81. Real hosts are slower, because a block waits for
[the slowest of 16 leases](slow-lessees.md#measurement).

## Options

All gains are calculated. None of these options is built, and the simulator, which charges nothing for execution, could not show the first.

| Option | Gain at 150,000/s | At 600,000/s |
|---|---|---|
| Start a range's witness before the rest of its block is executed, at 160 ns a transfer | At most 1.2 ms, and none for the last range, for which the block waits | At most 5 ms, likewise |
| A second connection for witnesses, on a link of 1 Gbit/s | 2 ms for a merge behind one job of 200 KB | 13 ms behind a lease of 1.6 MB, which the detour to another prover of the domain already avoids |
| Smaller leases for the ranges at the end of a block, whose lessees first move their state trees over it, at up to 830 ns a transfer | Up to 3 ms | Up to 12 ms |

Witnesses and proofs are already made by range. None of these explains the 405 ms that real hosts took at 600,000/s, so the next step is a
trace of the leases at that rate, not one of these changes.
