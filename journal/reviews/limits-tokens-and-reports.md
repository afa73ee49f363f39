# Check of the fixes for limits, sealed registries and members' reports

By a model tester who wrote none of the change, on real processes.

| Tried | Result |
|---|---|
| One producer reaches the provers: restarted, replaced by another, all provers or all producers restarted (5 batches of 2,000 payments) | Final, and no view change while all provers were down |
| The same producer is also degraded | **The chain halted**; [fixed](../bugs/consensus/degraded-producer-withholds-provers.md) |
| An unreadable first page in each of 39 kinds of file of a holder, a replica and a validator, after 2,200 blocks | Every start became ready, and the audit passed |
| Truncated, zeroed or deleted headers, certificates and blocks of a checked segment (10 cases) | All 315 sampled headers matched another holder's each time |
| An activation while a token was issued every 3 s; then `cluster add` of three roles; `cluster add` on a chain of 0.2.1 | All ran the active release |
| A registry that 0.3.0 sealed, with nodes and commands of both versions: a new seal, a revocation, an erased holder, a new key; 12 concurrent `token issue` | Every node had the expected tokens |
| Members' reports in a cluster of both versions, with five wrong clocks | No link was refused. One cost, below. |
| A change submitted during a partition by a command that gives up, with and without the leader's death | It was ordered again, and reads worked. The suspected delay did not show. |
| A hot key's 5,000 consecutive and 1,000 spread nonces, then its revocation | All applied |
| Nine keys near the reserved id number; `audit --follow` with a token, a checkpoint or endpoints; `diagnose` on both versions | As documented |

**A cost, confirmed.** If the clock of a member of 0.3.0 was 2 h fast and is corrected, new holders keep its outdated report, while those of 0.3.0 show no ready release.
By the code, that ends once the member is upgraded, or signs a report after its clock has passed the outdated one.

**Only read:** oversized witnesses and answers, stale reads, statements, the alert and the explorer's pages.

## Altered tests

| Test | Verdict |
|---|---|
| `OldSegmentTest`, `SealedRegistryTest`, `holder_fixture.hpp`, `test_client_reads.py`, `test_resumed_audit.py`, `test_status_readers.py` | The same assertions |
| The explorer's texts in three of the SDK's tests | As exact as before; the key's is stricter |
| `MemberTableTest.OnlyALaterReportReplacesOne` | It drops the deleted exception for reports from the future. The cluster test that replaces it uses 30 minutes; 2 h worked here. |
| The stages of the simulations | The labels that the unit stages exclude are exactly those of `tests/simulation`, so each test runs once for each preset. With `malloc_context_size=2`, a small program still reported its leaks; with 1 it did not. The limit under ASan is tighter than before, and its margin was not measured here: `SilentLeaderTest` took 47 s in the release build. |
