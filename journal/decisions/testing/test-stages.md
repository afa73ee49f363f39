# Order of the test stages

## Problem

The stages ran one after another. The goal for a full run on 32 cores is about 15 minutes. These times are from commits
`6200d0b` to `34b9693`, on 16 cores of a 32-core AMD EPYC virtual machine with a load average of 35 to 85. The ccache had
some of the objects, except in the first row.

| Stage | Wall time, s | CPU time, s |
|---|---|---|
| `make demo` in a new Debian 12 root: packages, the programs and the demo | 482 | 2,306 |
| `release` | 193 | 924 |
| `cluster` | 217 | 135, without the detached nodes |
| `checker`, `history`, `sdk`, `sdk-cluster`, `packages` | 87, 82, 51, 43, 52 | 299 together, likewise |
| `asan` | 872 | Not recorded |
| `tsan` | 197 | 1,184 |
| `fuzz` | 398 | 1,726 |
| `model` | 363 | 519 |
| `tidy` | 586 | 2,703 |

The stages with real processes mostly wait, for nine minutes. The `asan` and `fuzz` builds each end with two fuzzer sources
that compile for three to six minutes while the other cores are idle.

## Options

| Option | Result |
|---|---|
| All CPU-bound stages in the background, at the lowest priority | Not run. Sanitized tests with timeouts would get almost no CPU during the release build. |
| Only the sanitized builds, the model and clang-tidy in the background | Chosen. None of them has a timeout. A lock in each build directory makes a stage wait for its build. |
| Those three builds one after another | 521 s, beside the other stages, mostly in the two serial tails. They now run concurrently; that gain was not measured alone. |
| Fewer simulation tests under `asan` | Rejected: that stage alone found the first fault below. |

## Simulations in the background

A run took 49 minutes, mostly because the sanitized simulations started only after the tests with real processes, which leave most cores idle.
The first option above is safe for simulations alone: they assert virtual time, so their timeout can count CPU time. They now run at idle priority, as `simulation` and `asan-simulation`.
ASan records two frames for each allocation there; with one, leak detection fails. The longest cluster tests start first, and ten run at a time instead of eight. That stage went from 729 to 586 s, in one run each on a shared machine.

## What the first full run found

- The simulator's pruning check indexed the genesis membership with the slot of a holder that had joined later. The
  optimized build read past the vector and passed; the libstdc++ assertions aborted two tests and one seed.
- `test_all_producers_withhold_from_the_archives` failed in two of three runs, with one final transfer too many. The first guess
  was a leak in the withholding fault. The stored block had one batch, from an archive's own lane: clients submit to
  archives too, so the block rightly had custody. The load now reaches only producers.
- `cluster` needed a program that only `release` built.
