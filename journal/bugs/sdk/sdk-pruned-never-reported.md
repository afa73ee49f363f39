# The SDK's handling of `pruned` never ran

**Found by.** A model tester of the SDK, on version 0.2.0.

**Symptom.** A new store with `firstNonce` timed out at producers that had pruned the old claim.

**Cause.** Producers call `pruned` retryable, and the SDK counted only other refusals.

**Fix.** It counts `pruned` and `before_checkpoint` in any case, and throws them once all producers agree, or two at the timeout.
Other permanent refusals now need the same code from two producers; before, the second chose the code alone.

**Test.** `sdk/test/cluster/other-senders.test.ts`: "at producers that have pruned its history". `sdk/test/responses.test.ts`:
"pruned is reported", and "a permanent refusal".

**Cost.** None.
