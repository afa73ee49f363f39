# An unreadable sector in `identity` or `final-certificate` ended every start

**Found by** a model developer, who read the code after [a similar fix](unreadable-handover-sector.md).

**Cause.** A start replaces either file if it is corrupt, but let an `IoError` through.

**Fix.** An unreadable `identity` counts as corrupt: the other entries of the directory show the role and the chain. A page of `blocks/final-certificate`
that fails two reads is overwritten with zeros, so the certificates in its other pages still count.

**Tests.** `UnreadableIdentityTest` and `FinalityCopyTest.UnreadablePageCountsAsCorrupt`. Both threw without the fix.
