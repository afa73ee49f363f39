# A lying leader misdated blocks after a restart or failed views

**Found.** A model reviewer suspected it from the code and its history. In the simulator, one restart of a holder made 5 blocks
final that were dated a day early. Two failed views made one final that was a day early, or a day late.

**Cause.** Holders stored blocks whose timestamps they refused, and after a restart took each stored block for an accepted one.
After f + 1 failed views, inherited blocks were not checked at all.

**Fix.** A holder stores no block before it accepts the timestamp. After failed views, a block from the future or before its
parent needs an earlier acceptance or f + 1 attestations. Still open: a block that is merely old passes then, so a liar can date
it within an outage. Refusing it would halt the chain for good if a locked block had one silent signer and one with a lost disk:
the one remaining attestation looks like that of a liar.

**Failed attempt.** A stale locked block needed two attestations, which one liar lacks. That halted the chain when one intact holder
returned beside erased ones (`LockedTailTest`). Counting holders that report a start without the latest blocks as possible signers
mended that case, but the chain still halted for good in `HaltRecoveryTest.MissingBlockDataKeepsTheChainHaltedUntilADiskReturns`.
A permanent halt after honest faults is worse than a date within an outage, so both rules were undone. A sound rule needs the custody
certificate in the validators' voting records, which is a new format.

**Test.** `ForgedTimeTest.RestartedHolderAttestsNoBackdatedBlock` and `ForgedTimeTest.FailedViewsAdmitNoBlockFromTheFuture`.
`FailedViewsAdmitNoBackdatedBlock` is expected to fail.

**Cost.** If most clocks are set back while a locked block has no known custody certificate and at most f signers left, finality
waits until they reach its timestamp.
