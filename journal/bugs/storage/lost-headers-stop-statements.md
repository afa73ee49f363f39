# Lost headers stopped all later statements

**Found by.** A model tester of the operator's tools.

**Symptom.** After all archives were restored from a backup below the producers' pruned height, they failed every statement and outcome
page, also of new blocks.

**Cause.** Dating a block scans all earlier timestamps, and the scan stopped at the first missing header.

**Fix.** The scan skips unreadable headers within the outcome index's gap, which no query may use, and repeats once the gap has closed.
The search for a time avoids the gap too. The new test found a second cause: header repair tried each lost height for a second, and
tracked only the lowest 1,024, so it did not reach later headers that peers had. After a failure within a damaged range, it now takes
the header that a reader needed last.

**Test.** `LostHeadersAffectOnlyTheQueriesThatNeedThem`. The tester's script passes.

**Later.** The skip gave wrong dates, and was [replaced by a fetch](../time/lost-headers-misdate-blocks.md).
