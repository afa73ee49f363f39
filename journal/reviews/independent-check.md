# Independent checks

An engineer who wrote none of the system lists its promises, records histories under load and faults, and checks them.

## Version 0.2.0

Since the previous check, main got atomic transfers, supplies and roles, stricter reads, sharding, paced admission, an execution thread and
faster leader replacement. The checker knew none of the new transactions, and had never seen a real power loss or partition.

### Promises

The list comes from the project's goals and from the pages on currencies, the client protocol, sharding, halt recovery and backups. The four
promises on currencies were missing from [the table](../../docs/reference/promises.md), and now have rows.

| Promise | Evidence in this check |
|---|---|
| Finality takes a quorum, a valid proof and three copies, and never reverts | `evidence`, `agreement`, the three halt checks, `copies`, `availability` |
| Each transaction gets one outcome, whatever is resubmitted or dropped | `single-outcome`, `negative-answers`, `resolution`, `pending-results` |
| A restarted or erased node catches up first, and reads are current | `freshness`, `readiness`, `staleness` |
| All legs or none; cosignatures, supplies, roles and freezing | `replay`, `cosignatures`, `supply`, `conservation`, `roles`, `freezing` |
| Only governance changes the membership or ends a halt | `membership`, `validity`; only authorized recoveries were sent |
| Sharding and pruning keep their copies | `shard-copies`, `retention` |
| Statements, streams, dates, tokens and payouts | The checks of those names, and `access` |
| An upgrade keeps receipts and nonces | `tests/cluster/check_upgrade.py` |
| Validators receive no transactions, and sign nothing too early | None: clients cannot observe it |

### Changes to the checker

- The model of the recorders' wallets now has currencies, flags and the registry. Each recorder adds a currency of its own, so that several can
  share a chain. The new scenarios raised the total weight from 100 to 150, and the short run's rate went from 15 to 23 to match.
- `staleness` compared a read with what most holders had reported. It now uses every receipt and state from any honest holder, and counts an open
  statement as a read. One scenario reads at all holders directly after a receipt.
- `shard-copies` counts records in the block files. Asking holders would show nothing, because each serves every height by remote reads.
- Eight Byzantine behaviors of a follower now run while another holder recovers.

### Runs

Local runs shared a 32-core machine with a load average of 50 to 90.

| Commit | Run | Result |
|---|---|---|
| `3fca043` | A round of all 85 faults, dealt to three clusters of 4 holders and 7 validators at 500 transfers/s (seeds 501 to 503) | `tools` failed in one, through the checker's fault; see below |
| `7af3ace` | The same round and seeds | All held: 28,485 nonces, 43,821 cases of `staleness` |
| `7af3ace` | `scripts/test.sh sharded-history`: 10 holders erased in turn, two replaced, one added and removed | All held; 5,120 sharded blocks, never under 7 copies |
| `7af3ace` | Overload with 5 holders and home links: `--bench-rate 4000 --proof-profile reference --set prover.thread_count=1`, 6 episodes (seed 506) | All held; 1,674,302 refusals as `overloaded` |
| `7af3ace` | 4 archives and pruning, 10 random episodes (seed 507) | All held |
| `7af3ace` | Upgrade from `f0f3f5e`, stopped (23,145 outcomes) and killed (40,236) | Passed |
| `78a6b6e` | Seven machines | All held; the audit passed |

The seven 8-core virtual machines each ran a producer, a prover and three validators. An eighth ran two recorders and
`bench --rate 10000 --seconds 195 --exchange-every 10`, whose 1,950,000 transactions all applied. It reached both sides of every partition.
The check allowed 50 ms of clock skew; `staleness` also held with none, in 23,119 cases. Four stake changes applied meanwhile.

| Fault | Duration, s | Longest finality gap, s |
|---|---|---|
| Power loss of one machine, which drops unsynced writes | 5 | 0.1 |
| Partition of 3 from 4, so that neither has a quorum | 7 | 7.3 |
| Partition of 2 from 5 | 7 | 0.1 |
| Two machines with 8 of 23 units of stake cannot send, so that no quorum remains | 6 | 6.1 |
| Power loss of all; the same during a partition | 3 | 4.5; 4.8 |
| One disk at 20 operations a second, and another machine with 20% loss and 200 ms delay | 10 | 0.4 |
| One paused machine | 7 | 0.1 |
| Two machines lose power and their disks, 2 s apart | 3 | 0.1 |
| `understate-heights`, on the only machine that reaches both sides of a partition for 7 s | 15 | 0.2 |
| Power loss of all, 9 of 21 validators erased, and `recovery draft`, `sign` and `apply` 11 s later | | 13.0 |

### Findings

- The docs said that a cosigner finds every failure in its statement. After `wrong_cosigner_key` or `unknown_account`, no cosigner does, even one
  whose own key is right (38 of 38 cases). The docs and the check now state that rule.
- A grant or revocation of the registrar role is on the wallet's statement, which the docs did not say.
- The upgrade check failed, because entries of version 0.1.0 now have bounds on their time. It now requires those to enclose the old time.
- In the first round, `bench` and `payout` timed out during a halt of 170 s. The product was not the cause: the checker kept all holders and validators
  down for about 110 s while it copied their directories on the recorder's saturated event loop. It now runs `cp` and `rm`.
- A wrong guess: I expected a registry change for a future sequence to be refused permanently, and to execute later. It gets the retryable `not_ready`.

### Not checked

- Peak load, over 11 holders, hubs, and latency targets.
- On separate machines: copies in the files, and a fault that is aimed at the leader.
- Sharding with a lying holder. `guess-custody` ran without sharding or pruning, and nothing confirms that a recovering holder asked each liar.
- `pending-results` saw only 2 dropped results in the runs above, not counting the sharded run and the first round.

## After the speed work

> Later: A [review](curve-and-test-review.md#replaced-tests) tightened most of the weaker tests, one [recovery](../decisions/consensus/halt-recovery.md#ordered-blocks) now suffices, and [random seeds](../measurements/seed-ranges.md) include hubs.

### Problem

The history checker last ran in depth at `cac92a7`, and never through a whole round of its schedule. Since then, main got
overlapped voting, vote hubs, a new proving scheduler, admission control, hedging, slow-producer handling, packed blocks, a new
index and new Ed25519 code. An engineer who wrote none of that checked [the promises](../../docs/reference/promises.md), the upgrade and the
changed tests.

### Recorded histories

Each row is one run on a shared 32-core machine, with a load average of up to 107. A *round* has every fault of the checker once, with the random
schedule's simultaneous faults, dealt to three clusters under 1,000 background transfers a second each.

| Commit | Run | Seeds | Result |
|---|---|---|---|
| `c0415c1` | A round of 76 faults with 4 holders; hubs; overload | 101 to 104, 106 | All held, except for a false alarm of `availability` |
| `c0415c1` | 6 holders at 4,000 transfers/s: all erased in turn three times, five replacements of a key, erased signers | 105 | All held |
| `cb871f0` | A round with 5 holders and home links | 201 to 203 | All held |
| `07bfc8f` | Hubs: `--validators 80 --link-profile home`, 10 episodes | 204 | All held |
| `07bfc8f` | Overload: `--bench-rate 4000 --proof-profile reference --set prover.thread_count=1`, 9 episodes | 206 | All held |
| `07bfc8f` | `lose-tail` three times | 208 | All held; 72 pending results were dropped |
| `07bfc8f` | 4 archives and pruning, 120 s of the random schedule | 207 | All held |
| `5a762b0` | A round of 77 faults with 5 holders and home links; hubs; overload | 301 to 304, 306 | All held |
| `5a762b0` | The run with 6 holders, without erased signers | 305 | All held; no block had under 4 copies |
| `5a762b0` | `lose-tail` three times | 308 | All held; 33 pending results were dropped |
| `f7a6671` | A round with 4 holders, dealt to six clusters | 401 to 406 | All held |

The check found two defects in the checker itself.

- It did not know the ordering id of rules version 2, so it rejected every block's data. My first guess, the packed encoding, was
  wrong: clients get the ordinary one.
- `pending-results` reported `held` with 0 dropped results in every run, so it tested nothing. A result is shown as pending only once
  its block has custody, and no fault dropped such a block. The new fault `lose-tail` does, but not every time: its single
  episode in a round dropped none of the recorder's results.

### A stale read

`proofledger-simulate --seeds 40293` fails at `5a762b0`, and a trace of the confirmations shows that its check is right. A hand-over adds a fifth
holder. Two holders lag in the old epoch, where they are half, and confirm each other although three of five are ahead. One then serves a
balance that is 25 blocks and 0.45 s old. Receipts are not affected. [current-answers.md](../decisions/ordering/current-answers.md) has the fix and its limits.

### Upgrade

`tests/cluster/check_upgrade.py` lets `f0f3f5e` store skipped transfers of three wallets with over 1,024 gaps, three finished payouts and an
interrupted one, two hand-overs, pruned blocks and about 140 unproven ones. After the upgrade:

- all four archives serve the same outcomes, records and headers as before, and the SDK verifies every receipt;
- about 40 old receipt files verify;
- another transfer for every used nonce pays nothing, and each skipped transfer pays once;
- each payout is paid exactly once;
- all of that holds again after `salt-accounts`, the erasure of two holders and the loss of the payout cache;
- the audit passes from the genesis.

It passed after a kill at `c0415c1` (12,494 old outcomes), and after a clean stop at `cb871f0` (13,046). Both passed again at
`5a762b0` (28,336 and 18,387).

### Changed tests since `cbb397c`

| Test | Finding | Action |
|---|---|---|
| The simulator's vote checker | It compared a vote only with votes above its justify, so usually with none | It now checks both tips against the justify |
| The mutation of the Join's lock | It no longer required the random seeds to fail | Restored: 7 of 24 fail |
| `StaleAttestationTest.RestartedSigners…` | Its timing changed | A new mutation shows that it still detects the bug |
| `DegradationTest`, isolated domain of the leader | It left the default set, because its gap is near the limit of 1 s | Open. Of all 63 cases at `6b41262`, a paused domain of the leader (1,007 ms) and all three with two faulty leaders fail. |
| The tests of a deep tail | They set `queue_delay_max_ms`; their assertions are the same | A deep tail is no longer the default behavior |
| `ProverPoolTest`, silent prover | A job is repeated within 174 ms, not 114 | Weaker, like the product |
| The erratic worker | Its margin is 5 ms, not 20 | Weaker, with a new estimator |
| `RunRecord`, merged shards | Its input changed, because a merged finality gap can be shorter than that of the whole run | Open |
| `AdmissionWindowTest`, fixed delay | It needs a light load first | Open: see [admission](../decisions/ordering/admission.md) |
| The simulator's copy and header checks | A fuzzed holder counts as a copy, and a header that any node has pruned may be missing | Weaker, within the assumptions |
| The model | `old_disks_too_early` is gone. Removing the base check or the round margin is no longer expected to fork, and removing three other rules breaks only progress. | It follows the lock on a header. I read these changes, but ran no search. |
| The model's `hidden_locks` | Progress is searched exhaustively with one open ballot, not two | Weaker; two remain in a partial search |
| The simulated operator | It drafts a second recovery if a faulty holder withholds an ordered block, which makes failing seeds pass | A limit of the product, now in the promises. The model shows that such a recovery can fork. |

The others are as strict as before, or follow a changed rule. The ten mutations of the changed voting and custody rules are caught.

### Not checked

- Real power losses, partitions, and any run of the history checker at peak load or on several machines.
- Hubs in random simulator seeds, which have at most 22 validators. The real runs had one hub, and no lying one.
- Latency under faults or overload.
