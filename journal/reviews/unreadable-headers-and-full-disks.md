# Test of the fixes for unreadable headers, full disks and slow leaders

A model tester who wrote none of the change ran real clusters of 4 producers and 4 validators, on three shared cores.

| Tried | Result |
|---|---|
| Unreadable last pages of both header files: 4 rounds of kills, the last of all 8 nodes | All started. 112 look-ups gave the original heights, and the audit passed. |
| The same in a segment of one page | **Open:** the node exits, and changes nothing. `BadSectorsAtTheStartOfBothFilesAreNotFatal` is expected to fail. |
| About 2,200 unreadable headers on a holder and a validator, with a restart | Both followed the chain. Of 75 look-ups none was wrong; two payments were `unavailable` for over 20 s. |
| Sharding holders with 50 MiB or nothing free: the leader, two, and all four | No wrong answer. All resumed with space, and the audit passed. |
| About 6 minutes of load, mostly overload, also with low priority for commit threads | No view change. The rule for a slow commit thread never fired, so it still ran only in the simulator. |
| `backup --previous` after a crash | [It truncated the earlier backup](../bugs/backup/linked-backup-truncated.md). Fixed. |
| A backup of the files that a power loss leaves | [It dropped a payment's block](../bugs/backup/backup-after-power-loss-drops-blocks.md). Fixed. |

Only read, not run: the hash of a block's record (beyond ordinary writes), who is reported as faulty, lagging holders, omitted expiries, the admitted rate and the added node's release.

**Altered tests.** All are as strict as before. The two header tests now also check contents and power losses. The pruning test requires what it had marked as a failure.
The lost-certificate test lost a precondition that the fix makes false, and gained complete history. The custody test only moved its set-up.
