# A power loss during the removal of a holder halted the chain

**Found by** a random scenario, once its rollback phase [crossed hand-overs](../consensus/rollback-across-handover-fork.md). It also happens with intact disks.

**Cause.** Validators had locked the change, and its custody certificate was only in the holders' memory. After the restart, the change
guard counts the copies of holders that have finished their restoration, and none finishes before the chain finalizes. So no holder attested
the block again, and the validators voted for no other.

**Fix.** A holder that has seen no new finality since its start treats the inherited blocks as certified after f + 1 views without a quorum
certificate, as the check of timestamps does. Other holders still refuse for ever.

**Cost.** A change that governance has signed and a faulty leader has ordered can skip the count of copies, if all holders restart and f + 1 views then fail.

**Test.** `HandoverRollbackTest.PowerLossWhileTheChangeIsLockedNeedsNoOperator`.

[Lock proofs](missing-votes-lift-removal-guard.md) have since replaced the count of failed views.
