# Open: `--cosigned-from-height` fails on a lost block that is still indexed

**Found by** a model tester of the recovery and storage fixes, on real processes.

**Symptom.** A block that credited the wallet was corrupt on every holder, and the indexes were intact. A payout failed with `unavailable`, although its
`--cosigned-from-height` was above that block. It paid nothing. The option worked after every holder's disk was replaced.

**Cause.** This is a regression of the [comparison with intact blocks](payout-cosigned-height-omits-intact-blocks.md) below that height. `scan_available_entries` skips only
a range that `parse_missing_range` finds in the error. A holder whose index lists the unreadable block answers `data at height N is unavailable here`, which names no range.

**Not fixed.** No fix was attempted. The comparison stays, because without it a row was paid twice.

**Test.** `test_cosigned_from_height_accepts_a_lost_block_that_is_still_indexed` is expected to fail. Its wallet without an outcome in that block pays.
