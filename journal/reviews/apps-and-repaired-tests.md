# Check of replicas, subscriptions and tokens, and review of the repaired tests

**By** a model tester who wrote none of the code or the repairs. It ran the programs of `eaaad5c4`.

## Promises, on real processes

Three histories used the apps and checks of the [payday](../measurements/payday.md), with 940 random kills, pauses, stops and erased disks of replicas, producers, aggregators,
validators and provers. One overloaded the provers, and one had the site profile `global`. They had 89,000 events, 81,000 proofs and 29,000 receipts.

| Promise | Evidence | Result |
|---|---|---|
| A resumed subscription loses and repeats nothing, at any node | The histories; four streams of up to 150,000 outcomes with slow readers and cursors inside blocks | Held |
| A replica's read is current, and right for its height | The histories | Held |
| A resubmission pays once, and a receipt stays in the ledger | The histories | Held |
| Overload and faults cause only retryable refusals | The histories | Held |
| Overload keeps the tail short | One sample in the overloaded history had 16,600 unproven transfers, over 25 s of proving, while provers and producers failed | Not traced |
| A replica without a quorum ends its subscriptions | Two of four holders paused | Held, after 3.9 s |
| A resumed audit equals a full one | 118 audits killed at random, and 169 completed; 22 damaged directories, all refused | Held |
| A token reads and submits only for its accounts; a registrar's covers its new wallets | 11 paths and both submissions, at a replica and a producer; an erased replica | Held |
| Revocation and expiry end subscriptions and long polls, also at nodes that were paused or stopped | 13 cases | Held |
| `token revoke` reaches the holders | It reached only those of the genesis | **Broken**; fixed in `412c47c5` |
| An older registry file undoes nothing | One from before the seal revived a revoked token | **Broken**; fixed there |
| A node catches up before it answers | An erased node, and a replica just after `token issue`, refused valid tokens permanently | **Broken**; fixed there |
| The connection limit refuses with 503, and evicts no request | A replica with 384 connections | Held |
| No client holds more of a shared capacity than remains free | One token's long polls took all of those connections | **Broken**: `test_long_polls_of_one_token_leave_a_connection_for_another` |

Not tested: read certificates, lying aggregators, partitions, restores of the cluster, and the fixes.

## Repairs of the [weakened tests](tests-changed-with-aggregators-and-credits.md)

These verdicts come from reading the changes.

| Test | Verdict |
|---|---|
| `test_disk_replacement.py`, `test_leader_faults.py`, `test_relay_faults.py` | As strict |
| `OverloadTest`'s floors on receipts; `ReferenceCluster`'s timeout; `DistanceTest` | As strict: the original numbers |
| `FaultInjector` | As strict. With several untrusted aggregators it prefers them in half of its draws, where each hub had its own draw. |
| SDK: the slow URL, two URLs with replays, `omissions` | As strict. The slow URL's client has a `timeoutMs` of 10 s instead of 8, so that an attempt can time out first, which it asserts. |
| Checker, `addresses` and `replay` | Stricter |
| The limit on page reads | As strict: the default's miss is an expected failure again |
| `AggregatorFaultTest` | Not comparable with `HubTest`: 450 ms for a transfer, instead of 400 on another network. It is 7% above the measured maximum. |
| `TailGrowsWithSlowProofsUpToTheMemoryBudget` | **Weaker.** The original required over 500 at the end, with the default threads. The passing test has one thread and takes the peak. The default's failure is marked. |
| Checker's recoveries | **Not repaired.** Every restore still passes `--placeholder-count`. |
| `DisksAreTheLimit` | **Weaker than its predecessor**: the first seed's light p99 may be 1,200 ms instead of 1,000, although it met 1,000, and the marker is satisfied by any other seed. It is stricter than the 2,000 ms of `72f63fe7`. Assert the goals for the first seed again. |
| `LostPageTest`, `95a953c8` | The assertions are equal. **The second half is weaker**: it now restarts every holder, so none has to take the repaired page while it runs. |
