# `--cosigned-from-height` omitted the intact blocks below a lost one

**Found by.** A model that maintains the project reported it as a lead, and another reproduced it.

**Symptom.** A cosigned leg in block 1 had paid a row, and block 2 was lost. With the height that the error advises, the payout paid the row again.

**Cause.** The option started the whole search at its height.

**Fix.** `fetch_available_legs` also reads the statement below that height, apart from the ranges that producers report as lost or pruned.

**Test.** `test_cosigned_leg_below_a_lost_block_is_compared` fails without the fix.

**Cost.** That part is not cached. An intact block between two lost ones is in the reported range, and is still omitted.
A model tester of the recovery and storage fixes confirmed that on real processes: a dry run accepted the row of such a leg. It has no test yet.
