# `diagnose` said `healthy` beside four faults of members

A model tester ran one validator key on two machines, made every relay unreachable, removed 17% of the stake for good, and let a producer forge
proofs. Blocks still became final, and no finding or alert appeared. Each finding now rests on something that a node observes directly.

| Fault | Evidence | Options that lost |
|---|---|---|
| A forging producer | Its signature on an invalid proposal or batch, or on two proposals of one rank | Rising counters of rejections name nobody, and `diagnose` takes one sample |
| One key, two processes | A peer closes a link with `link_replaced` although this process has not given it up | Looking for its own bit in certificates finds nothing while both processes cast the same votes |
| An unreachable relay | The relay's producer gets its votes, but none of its group, whose members vote by other paths | The number of fallback subscribers needs a threshold, because some homes always fall back. A connection attempt by `diagnose` gives no metric. |
| Stake that is gone | Under 90% votes; the alert waits for an hour | |

**Limits.** Only the displaced process knows of a duplicate key, so that finding needs its URL; its owner also gets a warning in the log. The 90% is a threshold:
9% of the stake can be gone for good without a finding, because no node stores a validator's last vote yet. Faulty leaders are remembered in memory and for one epoch.

**Wrong guess.** The first version reported the count of unreachable relays but no names, because the consensus module's status dropped its node lists. Only the cluster test showed that.
