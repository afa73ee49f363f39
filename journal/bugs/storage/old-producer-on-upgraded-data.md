# A producer of 0.1.0 opened an upgraded directory

**Found by** a model tester of the operator's tools. The old program started, and logged the newer blocks as corrupt.

**Cause.** The index's format version, which makes it refuse, rose only with the first flush.

**Fix.** Opening the index raises it.

**Test.** `OutcomeIndexVersionTest.FirstStartMakesTheIndexUnreadableForVersion010`. **Cost.** One small table at the first start.
