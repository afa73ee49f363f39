# `examples/reconcile.py` refused a right statement, and accepted wrong balances

**Found by** a model tester of the clients and connectors, on real processes, before release 0.4.0.

**Symptom.** A camt.053 with a payment to oneself had two differences. One without an entry had none, after both balances were changed from 1,000,000.00 to 5.00.

**Cause.** The example still omitted a payment to oneself, for which a statement has had two entries since this release. It took the ledger's balance only from the period's outcomes, and otherwise from the statement.

**Fix.** It lists every posting. The balance comes from the first outcome after the period, or else from the last in it, or else from a proof. It refuses a period without a block, whose `Stmt/Id` has seconds instead of heights.

**Test.** `test_example_reconciles_a_payment_to_oneself_and_the_balances_of_a_period_without_entries` failed without the fix, at the payment to oneself.

**Cost.** One more proof. A period without a block passed unchecked, and now fails with the reason.
