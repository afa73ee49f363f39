# `cluster add` admitted a node without the active release

Found by a model tester of upgrades, in 0.3.0.

**Symptom.** After an activation, and with one of four holders down, `cluster add producer` admitted a holder that stayed in `release_missing`. That raised the quorum, and payments stopped.

**Cause.** Each node of a local cluster has its own directory of releases, and the new node's was empty. The command waives the warning for a new holder, because it starts that holder itself.

**Fix.** The command links the releases that the other nodes have. If none has the active release for that role, it fails with `release_missing` before it changes the membership.
`membership draft` already counts a new member as offline.

**Test.** `test_added_node_runs_the_active_release`, which times out on 0.3.0. The tester's script passes.

**Cost.** None.
