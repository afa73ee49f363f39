# The final check of version 0.4

Models ran these checks on one shared machine with 32 cores. Two small fixes of the C++ client, `28303dff` and `775fb89e`, follow the commit `951571d8`.

| Check | Commit | Result |
|---|---|---|
| [Recorded histories](independent-check-of-0.4.md), by a model tester who wrote none of the code | `775fb89e` | No loss, wrong answer or fork. It lists the promises that it did not exercise. |
| [Data that each of the four releases stored under load](upgrades-from-every-release.md) | `951571d8` | After the upgrade, and after a restore of the old backup, receipts verify, nothing is paid again, and the audit passes |
| `bench/exactly_once.py`: 8 workers and two copies of a payout of a million rows, through kills and a restore | `951571d8` | Each key was paid once, in 132 s with 1 µs of proving. The audit passed. |
| Fresh simulator seeds: 5510001 to 5510150, and 5520001 to 5520150 with `--keys --replicas` | `951571d8` | None of 300 failed |
| The `LongRunning` simulations | `378b64e5` | 205 of 209 passed. Four [overloads across continents](../bugs/load/global-overload-exceeds-collapse-limits.md) are now expected failures. |
| [Fuzzing](../bugs/storage/state-files-trusted-after-checksum.md) of the ZIP container, saved balance proofs and state files | `5ff1b42f` | Three finds, all fixed. Five targets ran under 500 inputs each. |
| The README's `make demo`, `make build` and commands, in a fresh clone | `775fb89e` | All exited with 0. The machine already had the dependencies and a compiler cache. |
| [Cost against 0.3.0](../measurements/cost-of-0.4.md) | `ca3f1af8` | Equal latency, or lower with random keys; about 10% more CPU time with treasury keys |

## The testers' scripts

Of the 98 scripts for the bugs of 0.3.0, 95 show no bug at `951571d8`. Two of those needed a second run: one after its set-up had failed on the busy machine, and one with an approval that is now required.
Several are ported, as the bugs' files say. The scripts for the collapses at peak need an idle machine, and are not among the 98.

| Script | Result |
|---|---|
| A payout of 0.2.1 to a wallet that has enabled keys | Fails. The changelog has the upgrade step. |
| An erased producer at 8 Mbit/s | Fails: it [does not serve](../bugs/storage/slow-download-abandoned.md) within 180 s |
| A leader that is catching up | No result: the producer catches up within 5 s, too soon for the set-up, also with 4 million transfers |

## Mutations

At `3f9ea17e`, 397 of 403 were caught. One of them loops for ever, so the runner now has a timeout. Six survived:

| Mutation | Cause | Now |
|---|---|---|
| `removal-guard-lapse` | The scenario never reached the rule: since rules 4, holders refused the injected block earlier, for its active time | The fault takes the pauses from its predecessor's block |
| `retired-finality-proof` | Probably masked by the rule that hashes must link a certificate | A unit test |
| `fork-of-one-generation` | The timestamps alone made the branches conflict | A test with later timestamps |
| `hand-over-without-a-survey` | The holders stayed in their epoch although the replica sent its hand-over | The scenario counts the replica's messages |
| `import-with-surviving-validators` | Only the scenario with a later epoch needs the rule | It names that one |
| `segment-fingerprint` | The test had become parameterized, so the runner's filter selected nothing | The filter matches its instances |

[Further mutations](cited-tests-without-mutations.md) then covered the remaining C++ tests that the promises cite, but not the cluster tests. There are 467 now.
At `951571d8`, the 154 that were new, or whose tests or source files had changed, ran again, and all were caught.
