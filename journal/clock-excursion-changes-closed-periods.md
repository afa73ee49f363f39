# Open: most clocks jump ahead and return

**Found.** The model that fixed the other dates. While most clocks are a year ahead, every period of that year is reported closed.
Once they return, new payments fall into those periods.

**Cause.** The jump looks like an outage until it ends. If the blocks then keep their dates, and time never decreases, all
payments of the next year get one date, a year late. If they are redated, as the API documents, closed periods change.

**Fix.** None. No rule keeps both promises when all clocks jump together. Withholding `closed` while clocks differ would cover the
case of one right clock, but would let one wrong clock keep every period open.

**Test.** `LedgerTimesTest.ReturnOfMostClocksFromTheFutureMovesNoBlock` is expected to fail.
