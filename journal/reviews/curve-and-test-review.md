# Review of the curve code, and of replaced tests

> Later: One [recovery](../decisions/consensus/halt-recovery.md#ordered-blocks) now suffices after a withheld ordered block.

2027-01-08, at `f243791`, by a model that wrote none of the reviewed code.

## Curve code

[The project's own Ed25519](../decisions/ledger/curve-backends.md) decides the validity of every signature, and only its author had read it. I found no wrong
result. Its tests compared whole operations with libsodium, whose limbs are nearly uniform, so they never approached the limb bounds.

| Doubt | By calculation or reading | New test, for each backend |
|---|---|---|
| A product's limbs stay below 2^59, or 256 units of 2^51 | Limb 0 is the largest: at most 96 units in the portable code, 249 with IFMA, 252 with AVX2. AVX2 subtracts at most 77 of the 80 that it adds. | `FieldTest`, against OpenSSL's integers: 128,000 products and squares of boundary limbs, in four rounding modes |
| Subtraction and carries | No subtrahend exceeds one product, and three are allowed. A carry has at most 13 bits. | `FieldTest`: 16,000 differences, and 16,000 encodings of limbs up to 2^64 - 1 |
| Barrett reduction | Before rounding, the quotient's error is below 0.23 + 2^-60, so one subtraction suffices. | The 10,000 largest multiples of L below 2^512, and their predecessors |
| Signed digits | The top digit of each radix reads the clear bit 255. | 2^n and 2^(n + 1) - 1 for every n, with and without a key table |
| Non-canonical and small-order keys | A key that does not decode becomes the identity, so no z of 0 enters the shared inversion. | Rejected keys beside valid ones. The encodings themselves were covered. |
| A table for the wrong key | The sort reads 8 bytes, but runs compare all 32. | Eight keys with one prefix |
| List sizes | Unused lanes repeat the last value. | An invalid last signature at 17 sizes from 1 to 2,049 |

`FieldTest` fails with 40 p instead of 80 p in the AVX2 product, and 512 p instead of 1024 p in subtraction. I did not review timing side
channels.

## Replaced tests

### Made stricter

| Test | Finding | Now |
|---|---|---|
| Erratic worker | **It passed without the rule that it tests.** A slow sample followed a longer interval, and so had more weight anyway. | Equal intervals and a margin of 10 ms instead of 5. It fails without the double weight. |
| `ForgetsAPauseAfterAFewProbes` | Its replacement covered only a late worker. | `DelayDecaysWithinThreeRareSamples` has the old samples and limits. |
| Silent prover | 38 ms of slack | 136 ms instead of 174; 134 fails. |
| First timeout of a lessee, and of a worker | 30 ms of slack | 160 ms instead of 190 |
| Header gaps in the simulator (`428e0bb`) | Pruning by any node excused a gap on every node. | The node must have been sent a finality proof that skips those heights because its source had pruned them. |
| A Join after a halt recovery | The exemption followed the durable record, so it covered later processes too. | One process for each recovery |
| `old_disks_too_early` | Rightly removed: it no longer forks (exhaustive, 3,103,368 states). But no search covered its schedules. | `old_disks_in_turn` covers them. The documented assumption stays wider, because the search has only two views. |
| `hidden_locks` | Progress with two open ballots had only a partial search. It exceeded the memory limit, but is feasible. | It holds: 41,568,041 states, 705 s of CPU, 6 GiB. `check.sh --deep-exhaustive` repeats that; it is too long for the default set. Dropping `SURPLUS_SIGNERS` did not help: I stopped at 32 million states. |

220 seeds with retention and lost voting records pass with the narrower exemptions. In the 60 that I instrumented, neither exemption
decided a check, so a rare seed may show one to be too narrow.

One exemption grew. A node skips headers when its target lags, so the check now compares the chain's final height with
`header_skip_lag_min`, as well as the node's stored height. Seed 3113175 had failed for a permitted skip. Above that height the check
accepts any gap, as it did before.

### Weaker because the product is

| Old limit | Product today |
|---|---|
| A silent prover's jobs are repeated within 114 ms. | 136 ms: [the silence rule is gone](../decisions/proving/lateness.md). |
| An erratic worker counts as 20 ms slower. | 10.9 ms: nothing tracks the deviation. |
| A lessee that has not stored the block loses its lease within 90 ms. | 160 ms: the early repeat is gone. |
| A delay of 9 ms shrinks a lessee's segments. | The test needs 25 ms: delays up to 20 ms count as overhead. |
| None; the test is new. | The admission window learns a fixed delay above its target only under a light load. |
| One recovery ends a halt. | A withheld ordered block needs a second one, which can revert hidden finality. The simulated operator performs it. |

I did not retune the first four. Of these, only the early repeat has a measured cost, probably 66 ms of p99.

### As strict, or changed with their feature

- `fe3072a`: the released check also counted the fuzzed holder as a copy, and it counted every holder that had ever lost data.
- `f243791` has the original assertion again.
- `SpreadsOneSenderWhateverItsNonces` and `ShardTraffic` still require each transfer exactly once. Runs of nonces no longer exist.
- `LeaseTableTest`, the one wave of `LeaseSchedulerTest` and the probe before a takeover are exact for the new rules.
- `FullTailIsRolledBackAcrossPowerLosses` still rolls back a tail of the full size.
- `AdaptiveTimeoutTest` is exact for the limit that `9944c14` raised.
- The withholder that answers probes gets to lead, so it is the stronger fault. `accuse-leader` shifts no seed that a test pins to a bug.
- The scenarios that replace `LeaderGapTest` include its three faults, with lower limits.
- `VotingRulesTest` and `VoteChecker` follow the lock on a header. One old rejection is gone by design: a certificate at or above the last
  vote releases its order tip.
- The delays in `StaleAttestationTest` and `UnprovableBlockInMidTail` change no assertion. `TornWriteAfterLoading` still asserts that the
  unsynced record was loaded. `ForgedProofGetsNoVote` now isolates the proof check.
- The `join-lock` mutation runs seeds again, and the adversary moved to `lock`, on which agreement now depends.
