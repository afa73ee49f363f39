# A sealed registry proves its descent by the ids that it contains

**Problem.** A higher sequence does not show that a version [descends from a node's](../../bugs/api/restored-registry-deletes-tokens.md).

| Option | Why not, or why |
|---|---|
| Undo the local change when holders refuse it | Changes without `--cluster` still raise the sequence, and nodes also read files |
| The hash of the parent in each version | A node that missed a version cannot check it, and the format changes |
| At most one new id for each step of the sequence | A repeated `token seal` makes room for a revived token |
| Every change leaves a random id that is never removed | Chosen |

`issue` and `revoke` already leave a token's id, in `tokens` or `revoked_ids`. `seal` now adds a random id to `revoked_ids`. So a version descends from another exactly if it has all of its ids, and
revokes all that it revokes. The format is unchanged, and nodes of 0.3.0 enforce the part about `revoked_ids`.
