# A dropped membership change delayed reads

**Found by** reading the code. A unit test reproduced it; it was not shown on real processes.

**Symptom.** Holders attest a block with a membership change, and a lying leader continues the chain without it. No read is confirmed until the chain passes that block's height, which can be thousands of blocks ahead.

**Cause.** A holder reports the highest attested block that may end the epoch, and kept only its height. So it could not tell when that block could no longer become final.

**Fix.** It keeps the blocks' keys, and forgets one once a conflicting block is final. A block on a fork that can still become final counts as before.

**Test.** `ChangeDelaysReadsOnlyUntilAConflictingBlockIsFinal`; `FinalChangeStaysInTheChangeHeight` covers the other direction.

**Cost.** While such a block is on a fork, each update follows that fork to the chain. No format or message changes.
