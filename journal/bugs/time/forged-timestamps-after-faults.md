# A lying leader misdated blocks after a restart or failed views

**Found.** A model reviewer suspected it from the code and its history. In the simulator, one restart of a holder made 5 blocks
final that were dated a day early. Two failed views made one final that was a day early, or a day late.

**Cause.** Holders stored blocks whose timestamps they refused, and after a restart took each stored block for an accepted one.
After f + 1 failed views, inherited blocks were not checked at all.

**Fix.** A holder stores no block before it accepts the timestamp. Failed views exempt no block: a locked one passes by the custody certificate
in its [lock proof](../membership/missing-votes-lift-removal-guard.md).

**Failed attempt.** A stale locked block needed two attestations, which one liar lacks. That halted the chain when one intact holder
returned beside erased ones (`LockedTailTest`). Counting holders that report a start without the latest blocks as possible signers
mended that case, but the chain still halted for good in `HaltRecoveryTest.MissingBlockDataKeepsTheChainHaltedUntilADiskReturns`.
A permanent halt after honest faults is worse than a date within an outage, so both rules were undone. A sound rule needs the custody
certificate in the validators' voting records, as the fix now has it.

**Tests.** `ForgedTimeTest.RestartedHolderAttestsNoBackdatedBlock`, `FailedViewsAdmitNoBlockFromTheFuture` and `FailedViewsAdmitNoBackdatedBlock`.
