# Design review

Much of the code was written in one day, in parallel. A model that had written none of it reviewed commit `6200d0b` for
files with several jobs, repeated logic, dead code and the direction of dependencies. Only changes that preserve behavior
were allowed.

## Method

Scripts covered the whole tree: the include graph against the link graph, functions that no object file of `src/` refers
to, settings without a reader, type and function names with two definitions, and repeated line and token sequences. Only
the files that those pointed to, and some of the largest, were read: under a tenth of `src/`. The review says nothing of
the correctness of the protocols.

Each group of changes was compared with its parent by the trace hashes of `proofledger-simulate --seeds 1..6 --verbose`. They were
equal. The simulator runs neither the daemon scaffolding nor the cluster tool, so unit and real-process tests cover those.

## Findings that were fixed, most important first

| Finding | Why it mattered | Change |
|---|---|---|
| Three names each had two definitions in one program: `RateLimiter` in the producer, `RowResult` and `Submission` in the fuzz programs | Undefined behavior that no tool in CI reported. The linker keeps one copy of an inline function or template instance for both layouts. No failure was observed. | `TokenBucket`, `PayoutRowResult`, and a namespace for the simulator's type |
| Nothing checked the layering, except the isolation of two daemons | `runtime` included `crypto`, `net` included `proof` without linking it, `deployment` linked `bench` without using it, and the documented order was wrong | Fixed. `tests/architecture` now compares includes, links, type names and the module table; four of its five tests fail on the reviewed commit. |
| File helpers were in `node` and `deployment` | `access`, `backup` and `payout` linked the daemon scaffolding to read or lock a file, and the client library compiled two of its sources again | The module `files` |
| Five files had two or three jobs | `node/daemon.cpp`, `deployment/launcher.cpp`, `deployment/cluster_files.cpp`, `ingress/fair_queue.hpp`, and file I/O in `consensus/producer_engine.cpp` | Split |
| The rule for which hosts answer HTTP was written four times | A new kind of host would have needed four edits | `Cluster::is_http_reachable` |
| Four benchmark scripts each started and stopped a cluster | They also imported the report combiner only to run a command | `bench/program.py` |
| Tests said "victim" and "liar" | Not technical terms | "target" and "faulty peer" |

## Findings that were left

| Finding | Why it stays |
|---|---|
| `Committer::create` ignores its `chain` parameter, so two genesis writers build a provisional context for it | It should go. Its header reaches 138 translation units, and bug fixes were waiting for the same build machine. The same holds for `get_skip_reason_name`, which only a test calls. |
| `proving` includes `prover/messages.hpp`, and `deployment` the daemons' `settings.hpp`, without linking them | They define only data, and the producer must not link the prover. The test names these two exceptions. |
| `producer_node.cpp` and `tls_transport.cpp` have just over 400 lines | Each is one state machine, and a split would spread the same private state over two files. The transport's address selection could move out. |
| Two rate limiters remain | One admits single events at a fixed interval; the other takes weighted requests at a rate that can change. Merging them would change timing. |
| Writing a temporary file, syncing and renaming it occurs in five files | The contents are written in different ways, and only the last two calls are common. |
| `host:port` is parsed in `chain` and in `net` | The first is a validity rule of memberships, which must not change when the transport accepts more. |
| `deployment` has its own loopback test, by prefix | `is_loopback_address` accepts other strings, so using it would change the addresses that nodes bind. |
| `BlockServer` and `ResultsServer` bound requests alike | About five lines each, with different channels and answers to a refusal. |
| `Follower` spans three source files | Dividing the class changes the safety-critical path, which needs more than a comparison of six traces. |
| `Client::fetch_outcomes` has no caller and no test of its own | It is documented API of the library. The server's side is tested. |
| `redundant_push` is off by default | It is a trade-off, not a dead switch; see [fan-out](../decisions/network/fan-out.md). No test set it, and now one does. |
| The checker and the SDK both decode the formats | The checker must not share code with what it checks. |

## Wrong guesses

Copied code was expected to be the main problem. The line-based search reported 177 pairs, but 167 were alike only in shape,
such as lists of constants, and the token-based one found no copied function within `src/`. No setting lacked a reader.
What parallel work had produced was colliding names and helpers in the nearest module, which only a whole-tree check finds.
