# A lying leader kept one holder unready

**Found by** a model tester of the known issues, with the fault `mislead-one-holder` and delayed links between holders.

**Fix.** None was aimed at it, and its cause was not traced. It stopped showing with the [sync of certificates](../consensus/rolled-back-disk-images.md), which
changed when a holder counts as keeping up. `MisledHolderIsReadyMostOfTheTime` now holds on four seeds of four, and in one run of the tester's
script the holder was unready in 2 of 45 samples. The leader is still not replaced.
