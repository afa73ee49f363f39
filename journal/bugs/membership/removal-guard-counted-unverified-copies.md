# The removal guard counted copies that were not verified

Suspected by a model tester from reading the code.

**Cause.** During its first scrub, a holder claims every block that its files list. The guard counted those claims, so it could admit the removal of a holder whose copy was needed.

**Fix.** Only a holder whose history is `complete`, which includes that scrub, counts.

**Test.** `ArchiveRemovalTest.UnverifiedCopiesDoNotCount`. No loss was reproduced on real processes.

**Cost.** A removal that depends on a restarted or restoring holder waits until that holder has finished.
