# Open: views without validators' votes lift the removal guard

**Found by** a model developer, in the simulator, while fixing [the same for a stalled disk](stalled-disk-lifted-removal-guard.md). A faulty leader ordered a signed removal
that honest holders refused. Those restarted, and the validators stopped right after the start of each of four views. The removal became final.

**Cause.** Restarted holders [take f + 1 failed views for a lock](locked-removal-halt.md). A validator that is locked and one that has stopped both send no vote.
By reading, a holder that the release quorum needs can cause the same with a false `synced_rank`.

**Not attempted.** Without the exemption, a power loss during a removal halts the chain for ever. To replace it, validators would have to sign their locks, or holders
would have to store the custody certificate of a change before anybody locks it.

**Test.** `RefusedRemovalTest.MissingVotesDoNotLiftTheGuard` is expected to fail.
