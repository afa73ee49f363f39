# After a future view floor, a restore retires final wallets

Fixed if that recovery started a generation, and otherwise open. **Found by** a model tester of [the rule for kept accounts](../../decisions/consensus/kept-accounts-follow-from-the-certificate.md), whose author had predicted it.

**Symptom.** A recovery had a view floor 10 minutes ahead, with `--accept view_floor_unexpected`. A wallet was then opened, and a backup ended at that block.
The recovery from the backup retired the wallet, with no warning about it, in 2 of 2 runs. Programs from before the rule paid it, and so did the new ones without the future floor.

**Cause.** Until the clocks reach the floor, every certificate's view is above its block's timestamp, which the holder takes as the sign of a later recovery.

**Fix.** A generation's number is its view floor, and the state after the block has it. So a certificate up to 250 views above that number shows no later recovery.
The draft of a recovery that may keep abandoned blocks refuses a floor in that range with `recovery_invalid`, so that a later recovery stays recognizable.

**Tests.** `AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloor`. `KeptAccountIsRetiredAfterAFutureViewFloor` repeats the [bug that the rule prevents](kept-blocks-without-their-start.md) with the lowest floor that the draft accepts.
`ViewFloorExceedsTheFinalGenerationByTheMargin` covers the refusal.

**Cost.** Two such recoveries need floors over 1 s apart. No format changes.

**Still open.** A recovery with witnesses starts no generation, so no state has its floor, and the restore retires those wallets as before: `AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloorWithoutAGeneration` is an expected failure.
So it does after 250 failed views. A holder's stored recovery cannot replace the number, because it does not show whether the block came before or after it. Starting a generation with every recovery would, but voids all open transactions. Neither was built.
