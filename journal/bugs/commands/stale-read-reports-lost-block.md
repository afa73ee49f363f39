# `--allow-stale` took lagging nodes for a lost block

**Found by** a model tester of the clients and connectors.

**Symptom.** During a halt, two lagging replicas connected after the current one. `wallet status` failed with `chain_mismatch`, and `wallet balance` returned an older balance than it had verified.

**Cause.** `ChainGuard` takes a registry below the verified height as the end of the chain, because only a current state answers that query. On a link with stale reads, any state does.
The mismatch then reset the verified height. `compare_with_chain` had the same assumption.

**Fix.** With stale reads, a lower state is no evidence. Such a node stays unused until it has the verified header, and a different header still counts.
The first attempt used the node at once, which would have missed a restored chain that grows past that height.

**Tests.** `StaleReads.LaggingNodesThatConnectLaterShowNoLossAndNoOlderState` and `StaleReads.LaggingNodeDoesNotDisproveASavedProof`.

**Cost.** A stale client that outlives a restore to a shorter chain uses no connection until that chain reaches its height, and gets `chain_mismatch` only then.
A lagging node that connects late does not confirm a statement of older heights.
