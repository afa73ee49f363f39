# An unreadable sector in `handovers` ends the node at every start (open)

**Found by** a model tester of the core, whose script for unreadable voting records has this case. With failing reads injected after a
membership change, a producer exited with `io_error`.

**Cause.** `HandoverStore::open` lets the `IoError` through, although it repairs a corrupt record from peers.

**Failed attempt.** Zeroing the page [lost intact hand-overs](transient-read-erased-handovers.md), and was reverted. A start with only the
readable prefix is no fix either: the later records can be a prover's only evidence of a later epoch. A fix must fetch and verify the
record before the node acts in any epoch, or keep a second copy. Neither was tried. The [mirror](unreadable-small-files.md) of other files
needs a bounded size and a file that each start replaces, and `handovers` is neither.

**Test.** `BadSectorOfAHandoverIsNotFatal` is expected to fail.
