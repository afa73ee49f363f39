# The checker replayed the branch before a restore under the old rules

**Found by** CI. `replay` reported that a `complete_recovery` before a restore should have applied.

**Cause.** The ledger was right: the completion followed its request by under a second, and rules 4 add 10 s. The checker takes a block's rules and paused time from its descriptor, which only the final sweep reads.
A branch before a restore had none, so its model omitted the margin, and the limit on a hot key's releases. The replay of the final chain had the same two outcomes, and held.

**Fix.** A branch takes each surviving block's paused time from the final chain. A lost block gets that of the last surviving one, so a pause or an activation among the lost blocks can still cause a false report, or hide an early completion there.

**Test.** `branch-pauses.test.ts` tests the new function. The recorded history fails with the earlier checker, and passes with this one, with the same 2,592 cases.

**Review.** A model reviewer who wrote none of the change confirmed that the checker was wrong, and that no check of the final chain changes. It found that the first fix compared headers
in two representations; the fix now compares their hashes, which the reviewer has not read.
