# Open: a corrupt header at or above the newest snapshot halts a restored cluster

**Found by.** A model tester of the node fixes, on real processes.

**Symptom.** The surviving holder had every final block, and one flipped bit in a header of a closed segment. Four holders were restored
from an older backup. The validators had the header. All five holders stopped below it, in three of three runs. `diagnose` said that no
running holder had the blocks 8149 to 8299, although the survivor stored them.

**Cause.** From reading the code: the [skip past a lost header](lost-header-blocks-catch-up.md) needs a snapshot above it, and a replay
cannot pass it. Holders repair headers only from holders, and do not compute them again. A holder claims final blocks only as far as it has
replayed or indexed them, and `diagnose` counts the claims.

**Not attempted,** for lack of time. Holders could request the header from validators, or compute it from its block and check it against
the next header.

**Workaround.** [Copy a validator's segment](../docs/recovery.md#headers) to the stopped survivor. That resumed all three clusters.

**Test.** `CorruptHeaderAboveTheNewestSnapshotDoesNotHaltARestoredCluster` has one expected failure for the halt and one for the wrong
report. It also checks that a validator's copy of the header resumes the chain.
It empties the survivor's index, because a run whose index covered the later blocks halted without the wrong report.
