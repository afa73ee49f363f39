# Block time

## Problem

Nobody checked a leader's timestamp, and a block's date was the running maximum. A leader whose clock was a year ahead for
one second dated every later block a year ahead. Chains of version 0.1.0 may hold such blocks, and headers cannot change.
The options below were compared by argument and by the cases in `ledger_times_test.cpp` and `block_time_test.cpp`.

## New blocks

| Option | Verdict |
|---|---|
| Each holder checks against its own clock | Two wrong clocks of four halt the chain. |
| A rule of execution, such as a limit on the step | Execution knows no time: it distorts dates after an outage, and 20 blocks a second evade it. |
| Signed times in attestations, and their median in the header | Exact, but changes the header, and the ordering id precedes the attestations. |
| **The leader stamps the median of the holders' clocks, and holders check against the trimmed range** | Chosen. All judge by the same clocks, so an honest leader passes however many are wrong, without a view change. |

A plain lower bound would discard the tail after every outage, because those blocks need new attestations when they are old.
So an old timestamp passes unless it is below its parent's. That lets a lying leader stop time, which followers treat as a
stall. A liar can thus move a date 5 s ahead, or hold it for about 6 s and a view change. Directly after an outage, it can
give its first blocks the date of the last block before it.

## Old blocks

| Option | Verdict |
|---|---|
| A rule that looks only backwards | Cannot tell a year's jump from a year's outage. |
| The minimum of all later timestamps | A clock six days behind re-dates six days of right blocks. |
| A median over a window of blocks | A leader can outlast any window. |
| **The heaviest consistent subsequence of periods** | Chosen |

Steps of over a minute split the chain into periods. A period's start minus the durations of all earlier periods is the
chain's origin plus its outages, so it never decreases among right clocks. The subsequence with that property and the most
blocks is trusted. It includes the genesis if the first block does not precede it, and then the newest block if it can. Other periods
keep their intervals, and move to the end of the previous one. A chain without a fall keeps the dates that it had.

Version 0.1.0 wrote a chain with five payments 2.7 s apart, under a leader clock that was right, a year ahead, right, six days
behind and right. It dated the last four a year late. After the upgrade, all five were within 2.1 s of their true time.

Three cases stay wrong. A wrong clock that happens to fit into an adjacent outage is not seen. A chain whose very first leader
was behind looks like one with a wrong genesis. And while most holders' clocks are wrong, dates follow them until they are corrected.

The outcome index stored the running maximum for each block. Rebuilding it would replay all blocks, so that field is now
ignored, and a separate file holds only the discontinuities, from one scan of the headers.
