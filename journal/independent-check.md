# Independent check after the speed work

> Later: A [review](curve-and-test-review.md#replaced-tests) tightened most of the weaker tests, one [recovery](halt-recovery.md#ordered-blocks) now suffices, and [random seeds](seed-ranges.md) include hubs.

## Problem

The history checker last ran in depth at `cac92a7`, and never through a whole round of its schedule. Since then, main got
overlapped voting, vote hubs, a new proving scheduler, admission control, hedging, slow-producer handling, packed blocks, a new
index and new Ed25519 code. An engineer who wrote none of that checked [the promises](../docs/promises.md), the upgrade and the
changed tests.

## Recorded histories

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

## A stale read

`proofledger-simulate --seeds 40293` fails at `5a762b0`, and a trace of the confirmations shows that its check is right. A hand-over adds a fifth
holder. Two holders lag in the old epoch, where they are half, and confirm each other although three of five are ahead. One then serves a
balance that is 25 blocks and 0.45 s old. Receipts are not affected. [current-answers.md](current-answers.md) has the fix and its limits.

## Upgrade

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

## Changed tests since `cbb397c`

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
| `AdmissionWindowTest`, fixed delay | It needs a light load first | Open: see [admission](admission.md) |
| The simulator's copy and header checks | A fuzzed holder counts as a copy, and a header that any node has pruned may be missing | Weaker, within the assumptions |
| The model | `old_disks_too_early` is gone. Removing the base check or the round margin is no longer expected to fork, and removing three other rules breaks only progress. | It follows the lock on a header. I read these changes, but ran no search. |
| The model's `hidden_locks` | Progress is searched exhaustively with one open ballot, not two | Weaker; two remain in a partial search |
| The simulated operator | It drafts a second recovery if a faulty holder withholds an ordered block, which makes failing seeds pass | A limit of the product, now in the promises. The model shows that such a recovery can fork. |

The others are as strict as before, or follow a changed rule. The ten mutations of the changed voting and custody rules are caught.

## Not checked

- Real power losses, partitions, and any run of the history checker at peak load or on several machines.
- Hubs in random simulator seeds, which have at most 22 validators. The real runs had one hub, and no lying one.
- Latency under faults or overload.
