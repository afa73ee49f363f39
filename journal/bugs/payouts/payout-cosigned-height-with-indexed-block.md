# `--cosigned-from-height` failed on a lost block that was still indexed

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** A block that credited the wallet was corrupt on every holder, and the indexes were intact. A payout failed with `unavailable`, although its
`--cosigned-from-height` was above that block. It paid nothing. The option worked after every holder's disk was replaced.

**Cause.** This is a regression of the [comparison with intact blocks](payout-cosigned-height-omits-intact-blocks.md) below that height. It skipped only
a range that `parse_missing_range` finds in the error. A holder whose index lists the unreadable block answers `data at height N is unavailable here`, which names no range.

**Fix.** `scan_available_outcomes` omits such a height if every producer and archive has answered, and none serves it. The search for a deal still does not count it as lost.

**Test.** `test_cosigned_from_height_accepts_a_lost_block_that_is_still_indexed` was an expected failure.

**Cost.** The command fails with `answer_unconfirmed` while a holder is silent, since that one may have the block.
