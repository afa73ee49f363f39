# A payout relied on a comparison with blocks that a restore had lost

**Found by.** A model tester of the payout fixes.

**Symptom.** A restore occurred while a payout's entry was in flight, and a transfer on the restored chain paid one row. The run paid that row again. It also cached its
range of cosigned legs with an anchor of the restored chain, so a later payout repeated a leg.

**Cause.** `ChainMonitor` covered only receipts. The compared height comes from an account proof, which can be far above the wallet's last receipt.

**Fix.** `AnchorTracker` records account proofs too, and the monitor verifies their headers. A query for headers costs a hundred proofs under a quota, so it is omitted if
a connection from before those proofs still delivers one. With `--checkpoint`, a new connection of the client that fetches the anchors also requires a verification before the cache is written.

**Test.** In `test_payout_restore.py`, the three tests that end in `detects_the_loss_of_its_compared_blocks` (a first payout, a later one, `--checkpoint`) and
`test_run_caches_no_cosigned_legs_of_a_lost_chain` fail without the fix.

**Cost.** A run that loses all its connections can need one query for headers for each of them. A run fails after a restore that loses only other wallets' blocks, and must be repeated.
