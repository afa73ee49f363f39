# An unreadable sector in `handovers` ended the node at every start

**Found by** a model tester of the core, whose script for unreadable voting records has this case. With failing reads injected after a
membership change, a producer exited with `io_error`.

**Cause.** `HandoverStore::open` lets the `IoError` through, although it repairs a corrupt record from peers.

**Failed attempt.** Zeroing the page [lost intact hand-overs](transient-read-erased-handovers.md), and was reverted. A start with only the
readable prefix is no fix either: the later records can be a prover's only evidence of a later epoch.

**Fix.** The node keeps a second file, `handovers.spare`, and a start builds a new `handovers` from the readable pages of both. It does so only if the copy
has every unreadable page and equals the file elsewhere, so the result has the same bytes, and a transient error changes nothing. The copy is
updated at each start and by the scrub, not by `append()`, whose sync delays the first block of an epoch.

**Cost.** Twice the space. A sector that fails within 10 s of its write still ends every start, and a failed read of a running node still costs one restart.

**Tests.** `BadSectorOfAHandoverIsNotFatal` failed without the fix. `OutdatedSpareCopyHidesNoEpoch` and `SpareCopyOfAnotherFileIsNotUsed` cover the refusals.
