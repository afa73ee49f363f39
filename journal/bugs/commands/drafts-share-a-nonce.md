# Two drafts with one nonce both reported `applied`

A model tester of the clients drew equal nonces among thousands of open drafts. One payment arrived for two successes.

**Cause.** Equal drafts had equal operations, and `submit` accepted any receipt of an equal operation.

**Fix.** A draft without `--nonce` gets a generated reference unless it has one, and a random addition to its expiry height.
`submit` fails on the receipt of another draft, unless one of the two has an explicit nonce. Nonces can still collide, because
drafting sends nothing and a wider range would fill the nonce tree; the second draft then fails and must be made again. With equal
references, the nonces and the expiry heights would both have to collide, at most once in 2^30 pairs.

**Test.** `test_equal_drafts_that_draw_one_nonce_do_not_both_succeed`, which fails on 0.2.0.

**Cost.** Up to 256 more blocks of validity.

**Why the collision stays.** Two drafters that send nothing and share no state see the same input, so any choice among 2^22 nonces can coincide. A nonce from the clock makes
simultaneous drafts collide more often. The second draft is refused with its cause, and pays nothing. A caller with many open drafts of plain transfers gives each a `--nonce`.
