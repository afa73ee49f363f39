# A statement that begins in the future was called final

A model tester noted `is_range_final` for a `--from` in the future.

**Cause.** Without `--to`, the command ends the range at a proven height, and a range that ends at a height is closed.

**Fix.** A range that begins after that height is not final.

**Test.** `test_statement_that_begins_in_the_future_is_not_final`.
