# Bad sectors in header files still stopped a node

**Found by** the author of [the earlier repair](unreadable-sector-crash-loop.md), who left two expected failures.

**Symptom.** A node stopped at over 1,024 unreadable headers. It could not start if the last pages of both its newest header file and certificate file were unreadable.

**Causes.** The file of replacements is rewritten as a whole, so it had a fatal limit. The stored final height, which a recovery's survey relies on, came only from readable records.

**Fix.** The replacements are now a cache: the 1,024 highest and those of the last repair stay. A reader finds any other damaged, and it is fetched again.
If both ends are unreadable, the height comes from the header file's size and the highest replacement. Records have one size, and only final headers are written, so that height is final and none is higher.
The start still fails if the replacements are unreadable too.

**Tests.** `ManyBadSectorsAreNotFatal` and `BadSectorsAtTheEndOfBothFilesHideNoFinalHeight` replace the two expected failures. No real process ran with these faults.

**Cost.** Beyond the limit, each pass of the scrub fetches the dropped headers again, and the node has no copy of them in between. A start with both ends unreadable does not learn the epoch of the hidden headers. No format changes.
