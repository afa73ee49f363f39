# One refusal made a paid transfer `rejected`

**Found by** a model tester of the clients.

**How it showed.** A paid transfer was repeated with its `--nonce` and a later `--checkpoint`, while one of five producers had an old token
registry. 7 of 30 runs reported `rejected`.

**Cause.** `SubmissionTracker` kept refusals and receipts from before the checkpoint in one field, so either confirmed the other.

**Fix.** Each status needs two producers that claim that status. Two refusals may still have different reasons, as documented.

**Test.** `MixedClaimTest`. **Cost.** If only two producers answer, and they disagree in this way, the submission times out.
