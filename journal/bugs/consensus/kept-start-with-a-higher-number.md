# A kept start with a higher number silently replaced the new generation

**Found by** a model tester of the rule for kept accounts, in the simulator and then on real processes.

**Symptom.** A recovery had a view floor 10 minutes ahead. A copy had its start and a later opening, but only older certificates. The next `cluster recover`, with the default floor, succeeded with only `witnesses_missing`,
but started no generation: payments were not suspended, the kept wallet was paid, and a new wallet got id 101 despite `--highest-wallet-id 120`. Without the future floor, all three held.

**Cause.** Holders took any start with at least the pending number as the pending one, also a kept start, which is older. Once that is final, the lower number can never execute.
With a certificate above the old start, the draft was already refused, because a floor must exceed the lock's view.

**Fix.** A holder attests no kept start with at least the pending number. The chain stays halted with `generation_pending`, and the holders log the number that the next `--view-floor` must exceed.

**Test.** `KeptStartWithAHigherNumberDoesNotReplaceTheNewOne`, seen to fail without the fix. On real processes, the recovery now times out, also with `--keep-block`; a second one with a higher floor suspends, retires and skips the ids.

**Cost.** A second draft in that case. No format changes, and nothing for a transfer.

**What remains**, from reading: a holder checks the start once it has executed it, and may attest blocks that `--keep-block` trusts before that.
