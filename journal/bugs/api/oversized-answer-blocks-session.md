# An answer above the message limit blocked its client's later reads

Found by a model tester who followed the other testers' leads, in 0.3.0.

**Symptom.** `fetch_accounts` named a wallet with 16 signers and 30 nonce gaps 16,384 times. It got no answer, and that client's next reads timed out too.

**Cause.** As for the [oversized witness](../load/oversized-witness.md): the limit was an estimate that omitted the signers. The transport refused the message, and the
session took that for a full queue, so it stayed at the head of the backlog.

**Fix.** `encode_answer`, through which every answer passes, replaces one above the limit by `answer_too_large`. The clients already split a query on that error.
The count of nonce ranges remains as a bound on the time of the protocol thread.

**Test.** `QueryTest.OversizedAnswerAboutSignersIsAnErrorAndDelaysNoLaterAnswer`, which produced a message of 17,743,894 bytes without the fix. The tester's script passes.

**Cost.** None.
