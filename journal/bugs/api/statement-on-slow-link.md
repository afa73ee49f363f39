# A long statement timed out on a slow link

A model tester of the clients could not read 10,000 entries at 2 Mbit/s.

**Cause.** A page took longer than `attempt_timeout`, so copies from other producers shared the link.

**Fix.** The first page has 500 entries, and each later one is sized to take a second.

**Test.** `test_statement_arrives_over_a_slow_link`, which fails on 0.2.0.

**Cost.** About two more round trips for a long statement.
