# Open: an archive with lost headers misdates later blocks

**Found by** a model developer, in a model tester's log of [incomplete timestamps](producer-kept-incomplete-timestamps.md). The clocks fell by 30 minutes, and all archives
then lost those headers. Until their restore, they dated a new payment 28 minutes before the intact producers, and listed it in a closed period.

**Cause.** The timestamp scan [skips lost headers](lost-headers-stop-statements.md), so it misses every fall and jump within them.

**Not attempted.** A refusal would again stop all statements after a permanent loss of headers. Archives could fetch `pruned-timestamps` from the producers instead,
which needs a rule for how many must agree, and a common height.

**Test.** `test_archive_with_lost_headers_dates_like_a_producer` is expected to fail.
