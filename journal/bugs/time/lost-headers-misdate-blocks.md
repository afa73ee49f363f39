# An archive with lost headers misdated later blocks

**Found by** a model developer, in a model tester's log of [incomplete timestamps](producer-kept-incomplete-timestamps.md). The clocks fell by 30 minutes, and all archives
then lost those headers. Until their restore, they dated a new payment 28 minutes before the intact producers, and listed it in a closed period.

**Cause.** The timestamp scan [skips lost headers](../storage/lost-headers-stop-statements.md), so it misses every fall and jump within them.

**Fix.** The scan never skips a height. Only the stored `pruned-timestamps` can replace a header, and otherwise the query fails with `unavailable`.
A holder whose index has a gap, and that cannot compute the timestamps, fetches them for its final height, which the pruning producers still have.
A third of the holders, in as many failure domains as a pruning producer needs, must agree.

**Elsewhere.** An unreadable block at the end of a run counted as one of 0.1.0, whose timestamps are dated by other rules. That was found by reading;
no wrong date was observed. The rules version now comes from another block, the stored file or the fetch, and is never guessed.

**Cost.** If a header is lost on every node, and too few holders had scanned it, the others refuse all statements and outcome pages until a backup returns it.

**Tests.** `test_archive_with_lost_headers_dates_like_a_producer`, `ArchiveWithLostHeadersRefusesUntilThreeHoldersAgree` and
`RefusesDatesWithoutAKnownRulesVersion`. In the tester's script, all eight holders report one date at every stage.
