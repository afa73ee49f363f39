# After a future view floor, a restore retires final wallets

Open; a fix was tried and undone. **Found by** a model tester of [the rule for kept accounts](../../decisions/consensus/kept-accounts-follow-from-the-certificate.md), whose author had predicted it.

**Symptom.** A recovery had a view floor 10 minutes ahead, with `--accept view_floor_unexpected`. A wallet was then opened, and a backup ended at that block.
The recovery from the backup retired the wallet, with no warning about it, in 2 of 2 runs. Programs from before the rule paid it, and so did the new ones without the future floor.

**Cause.** Until the clocks reach the floor, every certificate's view is above its block's timestamp, which the holder takes as the sign of a later recovery.

**The attempt.** A generation's number is its view floor, and the state has it. So a holder took a certificate up to 250 views above that number as the generation's own, and a draft refused a floor in that range.
That kept the wallets, unless the recovery had witnesses and so started no generation.

**Why it was undone.** A draft knows only the generations that over a third of the holders have finalized. A model tester reproduced what the author had predicted, in the simulator: a recovery kept an uncertified start with a future
number, and an opening after it, with a floor 100 above that number. A second restore lost the new start, the wallet was not retired, and a payment to it was `applied`. In an abandoned fork, that pays a wrong owner.
A retired wallet keeps its balance, so that is worse.

**Not built.** Reports could name the numbers of stored starts, but one liar could then refuse every floor. Votes could name the generation, which changes the certificates that released clients verify.

**Tests.** `AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloor` is an expected failure. `KeptAccountIsRetiredAfterAKeptStartWithAFutureViewFloor` was seen to fail with the attempt, and passes without it.
