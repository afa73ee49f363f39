# One producer exceeds the limits on forks and nonces

**Found by** models' reviews of [forks](abandoned-forks.md#what-remains) and [nonces](nonce-tree.md#limits-on-growth). Both now reproduce in the simulator, and are **open**.
No fix was built.

| Test, expected to fail | Result | Cause |
|---|---|---|
| `LimitHoldsAcrossTheViewsOfOneLeader` | With a limit of 64 KiB, a holder stores another 622 KB in the same leader's next view | The fork meter restarts with each view |
| `NonceBudgetBindsAProducerThatSkipsAdmission` | 3,000 leaves with a budget of 100 | Only admission applies the budget |

A fork meter for each leader that outlives its views could halt the chain: honest leaders drop blocks too, after another producer's invalid signature, so
all could exceed it. Compacting the block log has no such risk. A binding nonce budget needs the total in the state root, and so new ledger rules.
