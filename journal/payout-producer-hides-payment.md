# One producer could hide a payment from the repeat check

**Found by.** The model that fixed `payout`.

**Symptom.** A forged statement hid a cosigned leg, and a false account state hid a pending transfer from a continued payout. The
row was then paid again.

**Cause.** Neither answer has a proof.

**Fix.** The command also reads the wallet's outcomes from two producers, and uses the legs of every answer. That ends at the
first page that no two serve alike, as with pruned history, so a leg's only server can still hide it.

The pending transfer has no fix. A leader can withhold a signed transfer from all others and order it after the rows, and until
then the ledger is the same as without it.

**Test.** `CosignedLegs.FindsALegThatOnlyTheStatementOmits`. Expected failures: `FindsALegThatItsOnlyServerOmits` and
`test_row_is_not_paid_beside_a_transfer_that_a_producer_withholds`.

**Cost.** Each uncached statement entry is fetched up to four times instead of once.
