# `--cosigned-from-height` waited for two timeouts

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** With two lost blocks and rebuilt indexes, each payout with the option took twice its `--timeout`: 16 s at 8 s, in place of under 1 s.

**Cause.** This is a regression of the [comparison with intact blocks](payout-cosigned-height-omits-intact-blocks.md), which queries the lost range on every run.

**Fix.** The client repeats an `unavailable` statement until its query timeout. The command now reads lists of outcomes instead, whose scan takes each producer's first answer.

**Test.** `test_cosigned_legs_around_two_lost_blocks_are_compared_within_the_timeout`.
