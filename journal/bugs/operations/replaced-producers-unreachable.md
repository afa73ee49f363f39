# No command found a local cluster whose producers had all been replaced

**Found by** a model tester of the operator's tools, after four rounds of `cluster add` and `cluster remove`.

**Cause.** Commands and generated configurations knew only the addresses of the genesis.

**Fix.** Once a holder of the genesis is retired, `--cluster` supplies the current addresses, and the nodes' configurations get them as
`producer_endpoints`.

**Test.** `test_replaced_producers.py` pays, adds a member, recovers and audits.

**Cost.** Removing a holder rewrites the local configurations, without their comments.
