# Checking overlapping faults and stale answers

> Later: Reads now have a [stricter floor](../ordering/current-answers.md#quorum-intersection).

## Problem

An outside review lost final blocks, forked the chain and got wrong answers at `f0f3f5e`, while the history checker and 100,800
simulator seeds passed. Each miss was an allowance in a check or a gap in the schedule:

| Allowance | Hid | Replacement |
|---|---|---|
| The next fault waited until a damaged holder served every block | Readiness without history | The next disk goes at the product's first signal; the disks are scanned throughout |
| The simulator counted a holder that had ever lost data as a copy of every block. Its cache of durable blocks also survived an erasure. | Finality with one copy | It counts only for blocks that it had, and for 20 s |
| A node's floor was its own height | A paused or isolated holder's answers | The height that most holders had reported before the request |
| `expired` could rest on 8,192 unfinalized blocks, and `unknown_sender` was always justified | Permanent refusals that later paid | Each is compared with all later receipts, and with the time at which the block was ordered |
| Only look-ups had their stated height checked, and no timeout was short | `pending` at a covering height | Submissions too, with timeouts of 1 to 300 ms |
| Statements were compared with header timestamps | Wrong clocks | The recorder's clock |
| Under a third of the stake lost disks | The fork, and the halt without a way out | Majorities, then the governance recovery |

`2ea8183` had also let any authorized change be pending without a check of its height or nonce. The conditions are back, each
with a unit test.

## Choices

- **Floor of an answer.** The height that *any* node reported is too strict: a leader can report a block and die while the validators
  are paused, and no other holder can learn of it. Most holders' height is exact for a holder that confirms with half of them. The report
  also prints the largest age against any node.
- **Copies.** "Always three" fails on four holders while one is replaced, by the policy's arithmetic and through no defect. The check
  subtracts the holders under repair from the policy's signers. A truncated or bit-flipped log stays under repair until it serves every block,
  since only scrubbing finds that damage.
- **Clocks.** With libfaketime 0.9.10, `proofledger-producer --check` blocked on a futex for good, probably in jemalloc's initialization.
  A preloaded library of 25 lines replaces it, and also delays syncs.
- **Reported gap.** The first limit was half of the observed gap. Kills, pauses, forgeries and a permanent halt never made `bench` under-report
  in seven runs. Slow syncs did, by 10 s of 38, which passed. The limit now follows from the longest delay of a receipt.

## Results at `f0f3f5e`

32 cores with a load average of 60 to 110. Each row is one run of
`scripts/check-history.sh --program RELEASED/proofledger --seed 1 --validators 6 --wallets 100 OPTIONS`.

| Options | Violations |
|---|---|
| `--seconds 45 --bench-rate 4000 --rate 10 --faults`, `pause:prover` five times, `erase-in-turn:all-holders` | `readiness` 4 of 4; `copies` 240 of 902 blocks, down to one copy |
| `--seconds 35 --faults drop-tail:leader,erase-signers:all-followers,advance-clock:next-leader` (the last hung in libfaketime) | `copies` 33 blocks with one copy; `permanent-answers` 88; `negative-answers` 13 |
| `--seconds 40 --producers 5 --faults kill:all-producers,isolate:follower,erase-in-turn:all-holders,advance-clock:next-leader` | `staleness` 63, up to 11.3 s; `permanent-answers` 21; `dates` 57. This history was too short to fail `readiness`. |
| `--seconds 10 --faults roll-back:all-nodes` | `agreement` 356; `single-outcome` 20 |
| `--seconds 20 --rate 5 --faults erase:validator-third` | `recovery`: the chain stays halted |
| `--seconds 55 --rate 2 --validators 4 --timeout-seconds 30 --faults delay-syncs:all-holders` | `recovery`: no block in 30 s; `reported-gap`: 27,809 ms for 37,865 ms |

The first `roll-back` only halted. It had copied one disk after the other, so the validators' locks were above the holders' data.

The simulator, with these checks on the nodes of that commit: `proofledger-simulate --seeds 1..60`.

| Part | Failing seeds |
|---|---|
| Neither | 0 |
| Answers | 56: 40 early expiries, 8 permanent refusals that executed, 8 stale reads |
| Disk losses | 15 of the 36 that have such a phase: 4 ready without history, 5 votes for one copy, 3 answers below a final height, 3 halts |

## Results after the fixes

At `cac92a7`, with a load average of 10 to 20, none of these had a violation:

| Run | Extent |
|---|---|
| `proofledger-simulate --seeds 1..1000` | Both parts |
| The first row above, with `--producers 5 --seconds 60` | 1,198 blocks, never on fewer than four disks |
| `erase-in-turn:all-holders`, `isolate:leader` and `roll-back:all-nodes` with four archives and pruning | 1,413 blocks |
| `--seed 12 --validators 7 --seconds 200 --rate 15 --bench-rate 300` | 23 random episodes |

Three failures on the way were the checks' own:

- `permanent-answers` took a block's timestamp as its ordering time, but a leader with a wrong clock may date blocks a second ahead.
  During a clock fault, only signing times count now.
- Four seeds erased a validator with a third of the stake or more, and expected no halt. Such a validator keeps its disk.
- A payout failed with `--timeout-seconds 30` during an injected halt of 38 s.
