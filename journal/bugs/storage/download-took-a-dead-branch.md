# `download` took the branch of a rehearsal or a rollback

**Found by** three model testers: of restores, of public incident reports, and of suspected losses.

**Symptom.** A rehearsal shipped generation 1 to the production bucket, or a generation was rolled back with every disk. The live chain paid on in generation 0.
`download` then exited with 0 and `complete` on the dead branch, and listed the live head as lost.

**Cause.** `read_newest_branch` ordered heads by generation, and saw a conflict only within one generation.

**Fix.** `classify_head` lets a branch win only if the other has a lower generation, and its head is older than the winner's first block after the fork. The
time of the winner's head would not do: a rehearsal can have two generations. Otherwise the command fails with `history_forked`. The `--head` that it suggests after a store's
failure now comes from the same selection; it could be a short prefix before. The manual says how to rehearse.

**Tests.** `BranchTest.LaterGenerationDoesNotHideAChainThatContinued`, `BranchTest.SuggestedHeadIsNoShortPrefix`.

**Cost.** A restore that keeps an abandoned block, or goes back to an earlier lost branch, also conflicts, so later downloads need `--head` until the lost head is deleted.
No format changes.
