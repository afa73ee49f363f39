# Clocks that were behind gave wrong times that counted as exact

**Found by.** A model tester of the index and date fixes. No release had this bug.

**Symptom.** All clocks stepped back by 100 s, and were corrected 115 s later. One payment was 100 s early without bounds, and the
bounds of another excluded its true time.

**Cause.** A period that was set back counted as certain once it passed the earlier maximum, even if a later period agreed with
the earlier clocks. Bounds were also omitted if the neighbors fixed the true time to a minute, although the estimate was no longer
moved there.

**Fix.** A period is uncertain if it is behind an earlier one with which a later, trusted one agrees. Its bounds are omitted only if
its estimate is within that minute too. The new test showed that a first draft missed slow periods with enough blocks to be trusted.

**Test.** `LedgerTimesTest.ClocksThatWereBehindKeepTheTrueTimeInRangeAfterTheirCorrection`.

**Cost.** The estimate stays early, so that no closed period changes; 0.2.0 moved it. A true correction that a longer outage
follows looks the same, so its blocks get bounds too.
