# A restart of one holder made all others unready

**Found by** a model tester of the storage fixes. The survivor of a restored cluster had corrupt headers that no other node had.
Each of its restarts made the four other holders unready, for 11 s with damage at height 7,000, and for 17.5 s at 31,576.

**Cause.** A regression of [the two checks before a claim ends](../storage/lost-certificates-stall-restoration.md). A start forgot their result, and claimed the
unprovable blocks until the periodic check reached them. The other holders waited for those blocks meanwhile.

**Fix.** The inventory stores those heights in `unprovable-heights`. After a start, it claims them only once it has read their proofs.

**Test.** `RestartedSurvivorClaimsNoUnprovableBlockUntilItsRepair`. In the tester's script, all four holders stayed ready through two restarts.
