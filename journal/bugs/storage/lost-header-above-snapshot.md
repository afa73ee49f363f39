# A corrupt header at or above the newest snapshot halted a restored cluster

**Found by.** A model tester of the node fixes, on real processes.

**Symptom.** The surviving holder had every final block, and one flipped bit in a header of a closed segment. Four holders were restored
from an older backup. The validators had the header. All five holders stopped below it, in three of three runs. `diagnose` said that no
running holder had the blocks 8149 to 8299, although the survivor stored them.

**Cause.** From reading the code: the [skip past a lost header](lost-header-blocks-catch-up.md) needs a snapshot above it, and a replay
cannot pass it. Holders repair headers only from holders, and do not compute them again. A holder claims final blocks only as far as it has
replayed or indexed them, and `diagnose` counts the claims.

**Fix.** A holder whose repair is stalled sends each request to one of its subscribed validators too, and verifies the proof like any other.
The holders without subscribers then get the header from it. A validator sends each holder at most two proofs a second, since its votes share the uplink.

**Fix, if no node has the header.** After 10 s, the holder follows the ordering ids from the next intact proof down to its last final block. The
pipeline executes those blocks, and their headers are stored only if they hash to that proof. `diagnose` says that no holder *offers* the blocks,
and warns against erasing a disk. `HeaderThatNoNodeHasIsComputedFromItsBlock` failed without the fix; `HeaderGapTest` covers the refusals.

**Still open.** The blocks stay in memory until the hash confirms them, so the range is bounded: `LongRangeOfLostHeadersIsComputedFromItsBlocks` is expected to fail.
The last header of an epoch, and that of a snapshot whose earlier blocks are pruned, are not computed either.

**Tests.** `CorruptHeaderAboveTheNewestSnapshotDoesNotHaltARestoredCluster` and `ValidatorsRepairTheHeaderOfAHolderWithAnIntactIndex`.
`OnlyHolderOfABlockWithACorruptHeaderIsNotRemoved` now has validators that prune, since they would repair its header.
