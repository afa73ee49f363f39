# An outage prolonged the next restart by a minute

**Found by** a model, in the [history checker's runs](../../decisions/testing/history-checker.md). Half of the stake was down for 70 s. After its return, a transfer took 0.57 s, and after
a second restart 64.5 s.

**Cause.** The views without a certificate had raised the progress timeout to its limit. Restarted validators vote only after that timeout has ended the view.

**Fix.** The first finality certificate of a view undoes the doublings of the preceding views that had none, down to four times the duration of that round.
So the timeout falls only after progress, and never below its value after the last view that finalized.

**Failed attempt.** A separate back-off for views without a certificate made `SlowDiskTest` with four validators and syncs of 20 s time out, presumably because the two timeouts must
grow one after the other.

**Cost.** If Joins are much slower than rounds, the next view change must raise the timeout again.

**Test.** `OutageDoesNotProlongTheNextRestart`. An outage of holders did not show the stall: the returning ones had not backed off, and ended the view.

With 16 real holders and syncs of 5 s, the longest gap of finality in one run of 240 s was 20 s.
