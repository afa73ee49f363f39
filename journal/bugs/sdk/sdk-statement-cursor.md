# `readStatement` did not check that its cursor advances

**Found by.** A model's reading of the code. The test below reproduces it on 0.2.0.

**Symptom.** A producer that repeats a page makes the statement repeat it without end.

**Cause.** The cursor and the entries were not compared with the previous cursor.

**Fix.** The entries must ascend between the two cursors, and the cursor must advance. After an empty page, the next producer is
asked.

**Test.** `sdk/test/responses.test.ts`: "a statement page whose cursor does not advance".

**Cost.** None.
