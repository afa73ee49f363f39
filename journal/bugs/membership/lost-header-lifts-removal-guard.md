# A damaged header allowed the removal of the only holder of final blocks

**Found by.** A model tester of the node fixes, on real processes.

**Symptom.** The surviving holder had every block and one flipped bit in header 4000, which the validators had. The other holders were
restored from an older backup. `cluster remove` accepted the survivor's removal, and no member had the blocks 3993 to 4000 afterwards.

**Cause.** The guard took the blocks that a holder offers for all that it stores. A holder never offered the block of a damaged header.
Since f972227c, the [fix of the catch-up](../storage/lost-header-blocks-catch-up.md), it also omits the blocks back to the preceding certificate.

**Fix.** The heartbeat has a second claim, `unprovable_range`, which encloses both kinds of block. Only the guard reads it, and only for a
removed holder. Nobody waits for those blocks, so readiness is unchanged, and a holder that lacks them can still be replaced.

**Test.** `OnlyHolderOfABlockWithACorruptHeaderIsNotRemoved` fails without the fix. It also checks that the removal succeeds after the
header's repair, with three copies left. In the tester's scenario, all holders become ready, and `cluster remove` fails after 60 s with the
refusal `not_ready`. Receipts of those blocks still fail until the header is copied from a validator.

**Cost.** One more range in each heartbeat. If no node has the header, the removal of any holder that stores its block needs
`allows_copy_loss`. `diagnose` still counts those blocks as unavailable.
