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
stall. A liar can thus move a date 5 s ahead, or hold it for about 6 s and a view change.

That alone let a liar give its first blocks after an outage any date within it. A reader cannot repair this: blocks 60 s apart
hide the outage altogether. So a block over 30 s old now needs evidence of its age: the holder accepted it earlier, found it on its
disk at the start, or has attestations of f + 1 holders. A tail that had custody passes, because its signers stored it. A leader
drops a stale block that has not got those attestations in 500 ms, which saves a view change.
[Two gaps](../../bugs/time/forged-timestamps-after-faults.md) needed a second fault beside the liar.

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

The outcome index stored the running maximum for each block. Rebuilding it would replay all blocks, so that field is now
ignored, and a separate file holds only the discontinuities, from one scan of the headers.

Blocks that holders checked are now [dated in one pass](../../bugs/time/clock-excursion-changes-closed-periods.md), and this inference only bounds them.

## Dates that the chain does not determine

The estimate was silently wrong in three cases. In each, two different histories give the same headers, so no estimate can be right.

| Case | Now |
|---|---|
| A wrong clock fits into an adjacent outage | Every block that holders did not check gets a range: between the certain periods around it, less the durations of the periods in between |
| The first leader was behind, or the genesis ahead | The same range. The estimate follows the genesis if a later period continues from it. |
| Most holders' clocks are wrong | While any two differ by over a minute, the newest period's range includes all clocks. The timestamp's lowest bit records the dispute, so the period stays uncertain if a jump ends it. |

| Option for a statement whose bound is within such a range | Verdict |
|---|---|
| Refuse it | An old chain that stopped every night would have no dated statement at all |
| Widen it | Adjacent periods overlap, so their sum counts payments twice |
| **Keep the partition, and name the heights that cover the period** | Chosen. Only if the account has an entry in doubt, so the field is rare. |

The header does not say whether holders checked its timestamp, but the descriptor's rules version does. A binary search over
the runs reads a few blocks after each start. Without that, every period between two outages would be uncertain, on new chains too.

A first draft took a period that continues from the genesis as certain. But a machine that resumes its clock where it stopped
hides an outage inside that period, so no unchecked block is certain. The cost: while one clock is wrong, recent entries carry
ranges although their estimates are right. Nothing detects clocks that are all wrong by the same amount, until one is corrected.
