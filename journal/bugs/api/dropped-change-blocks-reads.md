# A membership change on a dropped fork blocked all reads

Found by a model tester of the core, in 0.3.0.

**Symptom.** A change was submitted during a partition. Three holders attested it at height 42, without custody. The next leader dropped that tail, and the change became final at height 4.
Every holder then answered every read with `not_ready` until the chain reached height 42, which took 72 s, while `diagnose` said `healthy`.

**Cause.** A holder reports the highest block that it has attested and that may end an epoch, and a read waits for that height. The value only ever rose.

**Fix.** A new epoch lowers it to the last block of the previous one. An attestation binds its epoch, so a higher block can no longer end any. It is not reset to 0, because a reader that is still in the previous epoch must wait for that last block.

**Test.** `CustodyTrackerTest.ChangeOnADroppedForkDelaysNoReadAfterItsEpoch`, which failed without the fix. The tester's script passes.

**Cost.** None.

**Suspected.** A dropped change that is never ordered again, as a lying leader could arrange, still delays reads until the chain passes its height. That was not reproduced.
