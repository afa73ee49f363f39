# An unreadable page in the newest hand-over stopped a node at every start

**Found by.** A model tester of the core, on version 0.3.0.

**Symptom.** A validator was killed just after it had stored a hand-over, and that page became unreadable. Each start exited with an I/O error.

**Cause.** The spare copy was written later, to keep its sync out of the pause of an epoch change. A shorter delay only narrowed the window.

**Fix.** An append syncs the spare copy before the file itself. A copy that is longer after a crash is cut at the next start.

**Test.** `BadSectorOfAHandoverIsNotFatal` no longer runs a scrub before the power loss.

**Cost.** Each hand-over waits for one more sync of a file and one of its directory, and for a comparison of the two files. This was not timed.
