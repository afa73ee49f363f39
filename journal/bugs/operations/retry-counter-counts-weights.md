# `forwarding_retries_total` counted weights

**Found by** a model tester who read the change to [resource weights](../../decisions/ordering/resource-weight.md). No release had it.

**How it showed.** In the simulator, a replica that resent one atomic transfer of 16 legs reported 16 retries. The metric is documented as transactions.

**Cause.** The forwarder's limit changed to weights, and the counter beside it changed too.

**Fix.** It counts transactions again. The change's other counts are limits, and `index_backlog_transactions` reports one of those.

**Test.** `RetryCounterCountsAnAtomicTransferOnce` failed without the fix.
