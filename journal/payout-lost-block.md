# One lost block stops the payouts of every wallet

**Found by.** A model tester of the fixes to `payout` and the SDK. Version 0.2.0 pays.

**Symptom.** After block 1 was lost, `payout` failed with `unavailable`, also for a wallet without any transaction. Without an
option, this bug is open.

**Cause.** The search for [cosigned legs](payout-legs-not-compared.md) reads the statement from the first block.

**Fix.** A cosigned leg uses none of the wallet's nonces, and no producer serves a balance from before the gap. A wallet that paid
a row in a lost block therefore looks like one with a lower opening balance, and skipping the gap would pay that row twice. The
command still refuses, but names the cause and `--cosigned-from-height`, which omits only those legs. Before, the only override
disabled the whole comparison.

**Test.** `test_payout_lost_history.py`, with the run without the option as an expected failure.

**Cost.** While blocks are lost, a run without a cache or a later predecessor needs the option.
