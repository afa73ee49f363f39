# Leap seconds in `TZ` shifted a statement's times

**Found by** a model tester of other ledgers' incidents. With `TZ=right/UTC`, `wallet statement --csv` printed times 27 s early.

**Cause.** glibc's `gmtime` applies the zone's leap seconds.

**Fix.** The time is split with `std::chrono`. The timestamps of log records still come from spdlog, which calls `gmtime`.

**Test.** `test_statement_times_do_not_depend_on_the_time_zone`.
