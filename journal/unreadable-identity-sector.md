# An unreadable sector in `identity` or `final-certificate` ended every start

**Found by** a model developer, who read the code after [a similar fix](unreadable-handover-sector.md).

**Cause.** A start replaces either file if it is corrupt, but let an `IoError` through.

**Fix.** An unreadable `identity` counts as corrupt: the other entries of the directory show the role and the chain.

**Open.** An unreadable `blocks/final-certificate` still ends every start. Zeroing its page was tried and reverted, because
[a transient error would erase it](transient-read-erased-handovers.md).

**Tests.** `UnreadableIdentityTest`, which threw without the fix. `UnreadablePageChangesNothingAndIsNotFatal` has an expected failure.
