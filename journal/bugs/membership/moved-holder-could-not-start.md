# A moved holder could not start with an empty disk

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** After a change had moved a holder to another IP address, each start with an empty disk or an earlier backup ended with `listen_failed`.

**Cause.** Without `listen_address`, a node binds the address of its newest stored epoch, before it can fetch any hand-over.

**Fix.** If that fails, it follows the hand-overs without a listener until its entry changes, and then starts again. After 15 s without a
change it fails as before, and keeps what it has fetched.

**Test.** `tests/cluster/test_moved_member.py`.

**Cost.** A default address that is really unusable is logged at once, but ends the process 15 s later.
