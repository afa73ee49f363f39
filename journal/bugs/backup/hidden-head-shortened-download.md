# A lost head made `download` report a shorter chain as complete

**Found by** a model developer, by reading the code. A unit test then reproduced it.

**How it showed.** With the newest object under `heads/` deleted after a disaster, `download` took an older head, and was `complete` without the later blocks of the store.

**Cause.** Only heads named the end of the chain.

**Fix.** `download` lists the runs of headers above the selected head, and takes the highest that is not older. If that is on another branch, follows a generation's start or is unreadable, it fails and names both for `--head`:
it could be a rehearsal's, whose head was deleted on purpose. A marker under `splits/` excludes the runs between a recovery's lock and its start, which have no head by design.

Reporting every later object as incomplete would have failed after each crash between a run and its head, and on each live chain.

**Test.** `LostHeadHidesNoShippedBlock`, `GenerationWithoutAHeadNeedsAChoice` and `LostHeadOfALongerBranchDoesNotSelectTheLostChain`.

**Cost.** Two listings for each store, and one read for each run of a lost branch above the head. A store that also hides the runs is not detected, nor is a hidden branch that is lower than the head.
