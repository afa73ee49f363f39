# A dead holder of the default four could not be replaced

Found by a model tester of the recovery and backup fixes. It was a regression of [another fix](../operations/development-cluster-kept-weak-custody.md), and was never released.

**Symptom.** With one of four holders dead, `cluster add producer` failed with `custody_lost`. After `--accept` and the removal, all four had to sign.

**Cause.** A fifth holder raised the signer count to four, and the count cannot fall.

**Fix.** A development cluster keeps its signer count up to five holders. `cluster add` counts the holder that it starts toward the release and
read quorums. `test_leader_is_replaced_under_load` starts with four holders again, and the checker's joins remove a fifth holder again.

**Test.** `test_dead_holder_of_four_is_replaced_and_another_may_then_fail`.

**Cost.** Five holders of a development cluster guarantee no more copies than four.
