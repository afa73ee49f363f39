# A merged report understated the finality gap

**Found.** A model reviewer suspected it from the code and its history. The input of the merge test had been changed to avoid the
case.

**Cause.** A merge took the longest gap of any shard. If the shard with the waiting transfer got the last height later than
another one, its gap began too late.

**Fix.** Records carry their height advances, and the gaps are also computed from the merged ones. Reports of 0.2.0 still merge by
their gaps.

**Test.** `RunRecord.MergesShardsFromJsonIntoTheRecordOfTheWholeRun`, with its original input.

**Cost.** A report grows by one object for each height.
