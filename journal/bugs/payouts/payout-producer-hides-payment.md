# One producer could hide a payment from the repeat check

**Found by.** The model that fixed `payout`.

**Symptom.** A forged statement hid a cosigned leg, and a false account state hid a pending transfer from a continued payout. The
row was then paid again.

**Cause.** Neither answer has a proof.

**Fix.** The command also reads the wallet's outcomes from two producers, and uses the legs of every answer. At first that ended
silently at a page that no two served alike, as with pruned history or a quota, so a leg's only server could still hide it. Now every
position needs two producers, archives included, or the command fails with `answer_unconfirmed`. Pruning leaves three archives, so a healthy
chain always has two. Checking the statement against a proven balance was rejected: the liar can omit an equal credit too.

The pending transfer has no fix in `payout`. Take two histories. In one, the owner signs a transfer, a leader withholds it, the payout runs, and
the leader orders it. In the other, the payout runs, and the owner then signs the same bytes as a further payment. Every honest node receives
the same messages in both, and the second must be paid. Cancelling the wallet's unused nonces before each payout would not help: the transfer
may have any nonce, and its sender would move it to a new one on seeing the cancellation. A `transfer` that has not returned a receipt must
therefore be finished or cancelled before its row is paid by a file.

**Test.** `test_payout_pruned_history.py`, `CosignedLegs.FindsALegAtAnySecondProducer` and `RefusesAHistoryThatOnlyOneProducerServes`. The latter replaces a test that required
the leg to be found although no reachable node listed it. `test_row_is_not_paid_beside_a_transfer_that_a_producer_withholds` is an expected failure.

**Cost.** Each uncached statement entry is fetched from several producers instead of one. A payout needs two reachable producers with the uncached blocks.
