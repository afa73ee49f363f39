# Test of the resource weight, and of the allowance for the own disk

**By** a model tester who wrote none of the change. It ran four producers as processes under `bench` with random keys, with faults on their own ext4 loop devices.
All 35 runs, three of them with an earlier build, ended with no unresolved transfer of 1.58 million and a passing `audit`.

| Trigger | Runs | Result |
|---|---|---|
| `snapshots/` frozen on one, two or all holders, then a thaw or a kill | 7 | One holder: the others kept paying, and it refused reads. More: payments stopped until the thaw, where the earlier build continued. |
| `snapshots/` frozen, then full, three times | 1 | The snapshots were skipped, and payments resumed |
| All disks capped at 700 kB/s, and the leader paused | 1 | Longest gap between receipts 4 s |
| A full tail of 1 MiB on all producers, the followers or the leader, with kills and a halt | 3 | Resumed within 5.2 s |
| A tail of one transfer, with atomic transfers of three legs | 1 | All applied |
| Frozen disks while leaders were killed or paused, 31 times, then a kill of all producers | 3 | Longest gap 4.8 s |
| Nine faults of a leader, 3 s after all disks had stalled for 25 s; three controls | 12 | Resumed within 5 s |
| After such a stall, the leader's disk frozen, or its validators cut off | 7 | Resumed within 2.2 s |

**Found and fixed:** [a silent wait](../bugs/storage/silent-wait-for-snapshot.md) and [a wrong counter](../bugs/operations/retry-counter-counts-weights.md). No loss, and no halt that outlasted its fault.

**A lead from reading, not reproduced.** For as long again after a stall of all disks, the timeouts for custody and finality are longer by twice the stall.
A leader whose fault only they detect would stay for that time. Other checks caught the faults above that stopped finality.

**Not tried:** replicas, imports, the default snapshot settings, and the full lane and slow syncs, whose changes it only read.

| Altered test | Verdict |
|---|---|
| `FullTailOfRandomKeysFitsItsMemoryLimit` | As strict. It has the same bound and fills the tail by the producer's rule, which `TailOfIdsTest` checks on a cluster. |
| `SlowDiskThatCustodyNeedsCausesNoRefusal` | Stricter: the same steps without the marker |
| `LongStallsCauseNoRefusalWithAnySeed` | Acceptable while it is an expected failure. Whoever removes the marker must start the search at 0. |
| `ImportedIdsCountTowardsTheNextSnapshot`, `WalletWithOneKeyTakesOneSmallAllocation`, `HolderFixture`, `OverloadScenario` | The same steps, defaults and assertions |
