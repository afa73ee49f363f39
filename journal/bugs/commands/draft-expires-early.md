# A draft expires before `--valid-for` (partly open)

A model tester of the paying commands saw a draft for 30 s expire after 28 s, with `block_interval_ms = 20` and a light load.

**Cause.** Expiry is a height, and the client assumed 50 ms for each block.

**Fix.** A draft also extrapolates 1.5 times the rate of the last 32 final blocks, which passes the original case. **Still open:**
a chain that speeds up after drafting. Producers do not publish their interval, full blocks ignore it, and assuming 1 ms would
bind a cosigner 50 times longer. A full fix needs expiry by time, which changes the transaction format. An expired draft pays
nothing.

**Test.** `test_draft_lasts_for_its_validity_with_a_short_block_interval` is an expected failure. The extrapolation depends on the
machine's block rate, and was checked only with the original script.

A model tester noted that equal timestamps would make the expiry almost unlimited. Such a sample is now ignored, and a block counts as
at least 5 ms: `DraftPlanning.ExtrapolatesOnlyAPlausibleBlockRate`.

**Cost.** Two more queries for each draft.

**Why no height can do.** The drafter promises at least `--valid-for`, and at most 40 times that on an idle chain. Idle blocks are 2 s apart, so both hold only
if no later block follows within 50 ms. An idle chain with a lower interval shows the same headers as a default one. A query for the interval would
not cover full blocks or a later change of the setting. Keeping the upper bound is the safe side, since a late execution pays and an early expiry does not.
A default cluster made a block every 50.1 and 50.5 ms at 5,000 and 300 transfers a second, in one run of 5 s each.
