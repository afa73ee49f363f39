# An upgrade from 0.2.0 halted if a forward clock jump was corrected

> [Lock claims](../../decisions/consensus/locks-without-proofs.md) have replaced this exemption.

**Found by** a model tester of the lock proofs, on real processes, in two of two runs.

**Symptom.** Validators of 0.2.0 locked a block after the clocks had jumped forward by an hour, and the clocks were corrected during the upgrade. The chain halted.
In one run, a recovery, a restart and `allows_copy_loss` all failed. After a correction of 40 s, the chain resumed when the clocks caught up.

**Cause.** The [exemption for clocks that are set back](upgrade-with-clocks-set-back.md) required the last certified block to be in the future too.

**Fix.** It also applies if the block itself or its parent is in the future. The evidence is unchanged: an earlier view's certificate orders the block, and this
holder accepted it before, or f + 1 have attested it. The tester's case paid 1.7 s after the upgrade, in one run.

**Cost.** This version stores only blocks whose timestamps it has accepted, but 0.2.0 stored all. So a future timestamp that a lying leader of 0.2.0 forges in its last
view before the upgrade can become final, as it could under 0.2.0 after f + 1 failed views. The holders' disks are the same as after a real jump, and the validators' locks have no proof.
A jump of over a minute is [provisional](clock-excursion-changes-closed-periods.md), so the next honest block corrects that date. A backdated block passed in the same way before this fix.
The halt needed no liar and had no remedy, so it was the worse fault.

**Tests.** Both cases of `CorrectedClockJumpTest` failed before. `ForgedTimeTest.FailedViewsAdmitNoBlockFromTheFuture` covers the evidence.
`UpgradeAdmitsNoForgedBlockThatAnEarlierVersionStored` shows the cost, and is expected to fail.
