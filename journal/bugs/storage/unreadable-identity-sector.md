# An unreadable sector in `identity` or `final-certificate` ended every start

**Found by** a model developer, who read the code after [a similar fix](unreadable-handover-sector.md).

**Cause.** A start replaces either file if it is corrupt, but let an `IoError` through.

**Fix.** An unreadable `identity` counts as corrupt: the other entries of the directory show the role and the chain.

Zeroing the page of `blocks/final-certificate` was tried and reverted, because
[a transient error would erase it](transient-read-erased-handovers.md). That file now has [a mirror](unreadable-small-files.md).

**Test.** `UnreadableIdentityTest`, which threw without the fix.
