# No bug: a holder that hides its copies blocks a removal

**Suspected by** a model reviewer, from reading the removal guard.

**Reproduced.** Of four archives, one claims no block. The replacement of another is refused: `HiddenCopiesTest.DoNotCountForAnotherRemoval`.

**Why it is no bug.** A holder that hides its copies sends the same messages as one that has lost them, and then the refusal is what keeps the
copies. Its claims do not count for its own removal, so governance replaces it first, and the other removal then succeeds:
`BlockNoRemovalOnceTheirHolderIsReplaced`.

**Pruning across a hand-over** had no directed test either. `CustodyCheckFromBeforeAHandoverPrunesNothing` delays one archive's answer until
another, which has passed, is no archive any more. It found no bug, and fails without the pruner's comparison of epochs.
