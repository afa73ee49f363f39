# `--cosigned-from-height` omitted the intact blocks below a lost one

**Found by.** A model that maintains the project reported it as a lead, and another reproduced it.

**Symptom.** A cosigned leg in block 1 had paid a row, and block 2 was lost. With the height that the error advises, the payout paid the row again.

**Cause.** The option started the whole search at its height.

**Failed attempt.** The statement was read below that height, apart from the range that its error named. That range spans all lost blocks. A model tester of the recovery
and storage fixes showed on real processes that a leg in an intact block between two lost ones was still omitted.

**Fix.** `scan_available_outcomes` asks every producer for the wallet's outcomes, and omits only heights that none offers. Two must report them as lost, or all must have answered,
so an unreachable archive or shard hides no leg.

**Test.** `test_cosigned_leg_below_a_lost_block_is_compared` fails without a fix, and `test_cosigned_legs_around_two_lost_blocks_are_compared_within_the_timeout` with the failed attempt.
`CosignedLegs.OmitsOnlyABlockThatIsLostOrThatEveryProducerLacks` covers the rule.

**Cost.** That part is not cached. The option does not omit pruned blocks whose archives are unreachable.
