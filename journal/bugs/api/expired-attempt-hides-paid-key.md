# An expired later attempt hid the receipt of a paid key

- **Found by:** a model tester's checker of recorded histories.
- **How it showed:** Attempt 0 had paid. Attempt 1 got its receipt over HTTP, but `expired` once its bytes had expired.
- **Cause:** Only the refusal `attempt_not_open` started a look-up of the id.
- **Fix:** So do `expired`, `wrong_generation`, `wrong_key` and `not_authorized` for an attempt after the first. The refusal stands unless the id has ended.
- **Test:** `HttpPaymentsTest.OutdatedLaterAttemptOfAPaidKeyGetsTheReceipt`.
- **Cost:** One look-up for each such refusal.
