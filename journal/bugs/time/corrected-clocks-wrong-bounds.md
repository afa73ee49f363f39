# Bounds excluded the true time after clocks were set back

**Found.** A model tester of incidents set all clocks back by 9 hours. Later payments had lower bounds 9 hours late, and upper
bounds in the year 9999 for good.

**Cause.** A period that contradicted the genesis counted as wrong, so the earlier one supplied its bounds. Reading showed two
more faults: a smaller fall clamped the last dates before it, and clocks that were ahead for longer than their lead got no bounds.

**Fix.** A checked period that was set back has its own timestamps as lower bounds, and is exact once it passes the earlier
maximum. A checked period keeps its dates unless it began with a jump ahead and a later period starts before it. A random test
found that two drafts still moved dates after a further outage.

**Test.** `LedgerTimesTest.BoundsIncludeTheTrueTimeAfterAllClocksAreCorrected` and the three tests after it.

**Cost.** Time stands still until the clocks catch up. After a fall that exceeds all outages, earlier blocks have no lower bound,
since the correction may hide an outage.
