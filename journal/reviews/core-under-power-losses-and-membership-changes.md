# The core under power losses, membership changes and restores

2027-01-10. A model tester of the core ran the unchanged programs of `3f9ea17e`. It extended the recorder, checker and link proxies of [an earlier test](core-under-link-and-process-faults.md) with operators' actions and real disks.

## Result

No lost data, wrong answer or fork. Two losses of availability:

- [One holder with a lost hand-over stopped the C++ client](../bugs/api/client-takes-lost-handover.md), which is fixed.
- [A prover with few links misses a hand-over](../bugs/consensus/prover-with-few-links-misses-handover.md), which is open.

## What was tried

13 completed runs had 272 episodes on 4 to 9 holders, with 126,000 keys and nonces that were raced with duplicates, conflicts and cancellations.
The checker compared 825,000 answers, 25,000 balances, 7,300 statements, 4,800 closed periods and 33,000 streamed outcomes with the receipts and the final statements. Each run ended with an `audit`.
After a restore, it required every block up to the newest backup to survive, and each lost payment's retry to pay once.

| Fault or action | Count |
|---|---|
| Membership changes: holders, validators, provers, stakes, keys, addresses and racing changes; 51 changed the governance keys | 156 |
| Power losses of a node, on its own ext4 image, of which only the device's content survived | 423 |
| Full tmpfs or ext4 disks | 26 |
| Attempts to lose one or two sites | 12 |
| Erased sites, holders or validators, timed to the end of an epoch | 24 |
| Rolled-back images of most validators, with their start ids, and of one domain's holder | 23 |
| Restores of the cluster, some across a rotation of the governance keys; recoveries in all | 17; 46 |
| A minority that missed several epochs; lasting link faults around a quorum | 15; 22 |
| Clock jumps of some nodes; of all | 10; 20 |

Kills, pauses, slow syncs and stalled, reset or slow links overlapped these. In a run with two producers in each domain, the proxies' byte counts showed that provers were lent. One run had archives and pruning.

## What remains untested

- Six more runs were ended early and are not counted. Their failures came from the harness, except for the first bug above.
- Rates above 400 a second, because the four cores were saturated. The completed runs logged no snapshot download.
- Sharding, lying nodes, and openings of wallets in the runs with restores.
