# `export balances` omitted a payment that had a receipt

A model tester of the clients got old balances from a producer that had just been cut off.

**Cause.** The height came from status answers, which have no read quorum.

**Fix.** The export replays at least to the height of a registry proof, which has one.

**Test.** `test_export_refuses_the_balances_of_an_isolated_producer`, which fails on 0.2.0.

**Cost.** The export fails without a read quorum. `audit` needs none.
