# One lost block stops the payouts of every wallet

**Found by.** A model tester of the fixes to `payout` and the SDK. Version 0.2.0 pays.

**Symptom.** After block 1 was lost, `payout` failed with `unavailable`, also for a wallet without any transaction. Without an
option, this bug is open for the wallets that existed then.

**Cause.** The search for [cosigned legs](payout-legs-not-compared.md) reads the statement from the first block.

**Fix.** A cosigned leg uses none of the wallet's nonces, and no producer serves a balance from before the gap. A wallet that paid
a row in a lost block therefore looks like one with a lower opening balance, and skipping the gap would pay that row twice. The
command still refuses, but names the cause and `--cosigned-from-height`, which omits only those legs. Before, the only override
disabled the whole comparison.

A wallet that was opened after the last lost block needs no option: the scan resumes above the gap, and is accepted if two producers list the opening.

For an older wallet no fix is possible. Suppose that the lost block had an exchange that credited the wallet with 100 and paid a row of 100 from it, under
another wallet's nonce. The wallet's account is then the same as if the block had any other transaction, and the surviving header has only hashes
and counts. Paying is right in one history and a double payment in the other, so only the owner's own records can decide.

**Test.** `test_payout_lost_history.py`, with the run without the option as an expected failure.

**Cost.** While blocks are lost, a run without a cache or a later predecessor needs the option.
