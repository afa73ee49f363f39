# Restores, late recoveries and mixed releases

A model tester who wrote none of the change tried to break the refusal of another chain's hand-overs and recoveries, and the clients' header hash rule.

## What was tried

Ten recorded runs on real processes, with 4 to 7 holders, had 3,534 confirmed payments from the SDK and the command, of 0.3.0 and of this version. A checker compared
1,240 statuses and receipt confirmations with the chain, and the recipient's stream and statement with its balance. Two runs had faulty expectations for `receipt_lost` and for
validators' heights, and one ended early because its commands had only the addresses of replaced holders. Three more were abandoned, and are not counted.

| Scenario | Result |
|---|---|
| Three clusters with nodes of both releases, two of them restarted in turn to the end, with hand-overs, erased nodes, recoveries and restores while mixed | Held |
| Two restores in a row, a lost hand-over, disk images, declared losses | The first find |
| 19 recoveries applied 0 to 4 s after the absent holders returned | 15 refused and 4 applied; no payment became unverifiable |
| Two rehearsals, whose recovery both releases' commands applied to the live chain | No generation started. The command of 0.3.0 reports `cluster_unreachable`. |
| All four holders replaced, then erased and lagging nodes | All caught up |
| A validator, a holder and a replica return with a longer lost chain | No current node stopped. The replica recovered; the others were not ready, and later aborted, as documented. |

Not tried: a hand-over of a lost chain at a validator, pruned or sharded holders, and the Python client.

## Finds

Both are fixed: [a running read missed a restore](../bugs/sdk/sdk-running-read-misses-restore.md), and
[header queries starved under a quota](../bugs/sdk/sdk-header-queries-starve-under-quota.md). No confirmed payment was lost outside a restore.

## Altered tests

| Test | Verdict |
|---|---|
| `ConflictingFinalityCertificatesAbort` | It asserted the bug. Its replacement has the same input, and also requires the refusal and a later vote. |
| `test_lost_chain.py`, `ErasedSignerTest` | Stricter |
| `lose_voting_records`, `recover_if_halted` | As strict as the fix allows: a refusal passes only with a generation, and above the kept height |
| `HeadVerifierTest` | Every block that was rejected still is. Two are now unconfirmed instead of lost, which is the new rule. |
| "a client fetches hand-overs page by page" | The same pages and assertion, now below `Client`. `epochs.test.ts` still takes a client across a hand-over. Accepted. |
| `lost-receipts.test.ts`, `rollback.test.ts`, `imports.test.ts` | No assertion was removed |
