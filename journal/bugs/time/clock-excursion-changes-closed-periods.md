# Most clocks jumped ahead and returned, which changed closed periods

**Found.** The model that fixed the other dates. While most clocks are a year ahead, every period of that year is reported closed.
Once they return, new payments fall into those periods.

**Cause.** The jump looks like an outage until it ends. If the blocks then keep their dates, and time never decreases, all
payments of the next year get one date, a year late. If they are redated, as the API documents, closed periods change.

**Fix.** `closed` was claimed on the evidence of one jump. A jump is now provisional until the chain has run for as long as the jump,
or for an hour, and no period closes past it meanwhile. Only a provisional jump can be undone. The dates of checked blocks follow from
one pass over the timestamps in order, so later blocks cannot change that decision. Unchecked blocks depend only on the first checked
period. The inference over the whole chain now supplies only the bounds, which also include the assigned date.

| Option | Verdict |
|---|---|
| Never redate a checked block | Clocks that are a year ahead for a second make a year of statements empty |
| Withhold `closed` while clocks differ | Misses clocks that jump together, and one wrong clock keeps every period open |
| **Withhold `closed` for a bounded time after a jump** | Chosen |

**Test.** `LedgerTimesTest.ClosedPeriodNeverChangesUnderAnyClocksAndOutages` and `ReturnOfMostClocksFromTheFutureMovesNoBlockOfAClosedPeriod`.
The latter replaces an expected failure that required the first option.

**Cost.** After an outage, periods close up to an hour later. If most clocks stay ahead for over an hour, time stands still after their
return, and only the bounds have the true time; that also changes the dates of an existing chain with such a history, once.
