# `cluster remove` overwrote `producer_endpoints`

**Found by** a model tester of the operator's tools.

**How it showed.** After the removal of a holder of the genesis, an endpoint that the operator had configured was gone.

**Cause.** `update_producer_endpoints` assigned the current holders' addresses.

**Fix.** It adds them. **Test.** `test_removal_keeps_configured_producer_endpoints`. **Cost.** The list keeps the addresses of removed holders.
