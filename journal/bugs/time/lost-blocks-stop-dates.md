# Lost blocks stopped all later statements

**Found by** a model tester of the storage fixes. Every holder lost the last block of 0.1.0, or a first segment with an outage of 65 s.
All were ready, but refused statements, outcome pages and payouts for new payments (4 of 4 runs).

**Cause.** A regression of [the refusal to guess a rules version](lost-headers-misdate-blocks.md). Only blocks have that version, and a holder
that did not prune kept it only in memory.

**Fix.** The timestamp scan reads the versions at the ends of the runs, and stores their bounds in `rules-heights`, which a backup copies.

**Open.** If every holder loses those blocks before it has written the file, as before an upgrade, dates are refused until a backup returns them.
`BlocksLostBeforeTheUpgradeDoNotPreventLaterDates` is an expected failure.

**Test.** `ArchiveWithLostBlocksDatesWithoutOtherHolders`. `ArchiveThatLostTheBlocksBeforeAClockStepDatesLikeAProducer` now deletes the file too,
so that it still needs a fetch.
