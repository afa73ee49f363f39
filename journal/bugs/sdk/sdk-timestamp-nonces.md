# The SDK could not pay beside a sender that uses timestamps as nonces

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** After 1,100 such transfers, `pay` timed out and slowly cancelled the other program's gaps.

**Cause.** The SDK moved above those nonces, with one claim that a large nonce tree refuses as wide.

**Fix.** It no longer moves above them. Where `firstNonce` needs a distant window, it skips to it with aligned cancellations.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "after another sender has used 1,100 timestamps".

**Cost.** One round of finality for each of those cancellations. Each batch reads one proof for every 1,024 used ranges.
