# The verified stream accepted forged time bounds

**Found by.** A model tester of the fixes to `payout` and the SDK, who compared the manual with that of 0.2.0.

**Symptom.** One producer could give an outcome any `earliest_time_ms` and `latest_time_ms`.

**Cause.** Only `time_ms` was compared.

**Fix.** Bounds need a second producer, like the time. Otherwise they are widened to include the verified timestamp and both
claims. An entry without bounds whose time is its header's timestamp is accepted as before, so a liar can still withhold a
correction; the time is then the verified one.

**Test.** `streams.test.ts`: "time bounds need a second producer too".

**Cost.** A second request for a page with bounds.
