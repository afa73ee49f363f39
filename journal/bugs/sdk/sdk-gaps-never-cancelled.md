# Above the nonce budget, a full wallet never cancelled its gaps

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** From the 63rd gap on, every payment timed out with `nonce_ranges_full`.

**Cause.** The wallet ignored that refusal below 512 used ranges, but producers then refuse at 64 leaves.

**Fix.** It cancels unchanged gaps once two producers have given the refusal, those below the refused nonce first.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "a wallet with 64 leaves cancels its gaps".

**Cost.** None.
