# One producer exceeds the limits on forks and nonces

**Found by** models' reviews of [forks](../../decisions/faults/abandoned-forks.md#what-remains) and [nonces](../../decisions/ledger/nonce-tree.md#limits-on-growth). Both reproduced in the simulator. The first is
[fixed](../consensus/fork-limit-reset-by-views.md); the second is **open**, and its test is expected to fail.

| Test | Result | Cause |
|---|---|---|
| `LimitHoldsAcrossTheViewsOfOneLeader` | With a limit of 64 KiB, a holder stores another 622 KB in the same leader's next view | The fork meter restarts with each view |
| `NonceBudgetBindsAProducerThatSkipsAdmission` | 3,000 leaves with a budget of 100 | Only admission applies the budget |

A binding nonce budget needs the total in the state root, and so new ledger rules.
A check by the leader alone would pass the test, but a liar leads in its turn. A check before each attestation would halt the chain
whenever the holders' settings differ, or honest producers together exceed the budget, as their separate reservations allow. Neither was built.
