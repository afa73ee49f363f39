# A producer deleted its blocks after a validator had run on its directory

**Found by** a model tester of other ledgers' incidents. The producer deleted 16,384 final blocks, and reported ready.

**Cause.** No file named a directory's role. The validator wrote `headers/pruned-height`, which the producer took for its own verified pruning.

**Fix.** The file `identity` names the chain and the role, and a daemon checks it before any write. It also refuses another role's entries,
which protects directories of earlier versions. A holder records its verified pruning in a second `pruned-height`. If the headers' height
would delete a stored block above that, a start lowers it and fetches the headers again.

**Tests.** `test_other_roles_and_chains_are_refused` and `PrunedHeightTest.HeightThatAValidatorWroteDeletesNoBlock`.

**Cost.** One more synced file for each pruning step. A directory that both roles have used is refused until the wrong role's entries are removed.
