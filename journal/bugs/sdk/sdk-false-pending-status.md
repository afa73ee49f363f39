# One URL of three reported a failed key as `pending`

**Found by** a model tester who followed other testers' leads.

**Symptom.** A client that began with the lying URL got `pending` in all 20 calls.

**Cause.** A producer may omit the receipt of a failure if the next attempt is pending. Nothing proves that claim, and the SDK asked nobody else.

**Fix.** Those rows go to a second producer, whose receipt takes precedence. If none answers within `attemptTimeoutMs`, the status stays `pending`, which is never conclusive.

**Test.** "one URL does not hide a failure by reporting its next attempt as pending" in `attempts.test.ts`. **Cost.** One query, only for such rows.
