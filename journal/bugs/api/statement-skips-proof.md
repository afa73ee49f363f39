# A lying producer bypassed a statement's proof

A model tester of the clients got a forged closing balance accepted by answering with a later last height.

**Cause.** The comparison with the proof was skipped if the heights differed, and nothing compared them with the query.

**Fix.** `verify_answer` rejects a statement whose heights are not the requested ones, so the query moves to another producer.

**Test.** `ClientQueries.RejectsAStatementOfOtherHeights`.

**Cost.** None.
