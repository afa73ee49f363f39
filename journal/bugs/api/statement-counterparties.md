# A JSON statement named one of several counterparties

A model tester of the paying commands saw an atomic transfer's whole debit attributed to its fee recipient.

**Cause.** The list of counterparties was parsed as one number.

**Fix.** An entry has the array `counterparties`, and `counterparty` only if there is one.

**Test.** `test_statement_lists_every_counterparty`, which fails on 0.2.0.

**Cost.** One more JSON member.
