# The retries of two equal transfers report one payment twice

**Found by.** A model tester of the clients.

**Symptom.** Two concurrent `transfer` commands with an equal recipient, amount and `--reference` time out while the provers are
paused. Both print the same retry options, and both retries report `applied`, but one payment arrives (3 of 15 pairs).

**Cause.** Both commands choose the lowest unused nonce. With a caller's reference, only their signatures differ, and the retry
options say nothing of those.

**Test.** `test_retries_of_two_equal_transfers_report_one_payment_once`, an expected failure.

**Open.** One fix was tried. A command that chooses its nonce and has a `--reference` also prints `--attempt` with the first 8 bytes
of its signature. A retry signs with that id as the salt, so a later retry recognizes it by signing the final transaction again. Any
other equal transaction gives `possible_duplicate`. It passed this test without the marker, the client's unit tests, the history check
and 90 of 91 cluster test files. It is not merged, because `test_tail_finalizes_without_its_clients` failed in that run, on overloaded
cores: 8,613 transfers were proven again, with a limit of 7,500. No link between that failure and the fix is known.
