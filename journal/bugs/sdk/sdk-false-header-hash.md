# One producer could make the SDK report a restore

**Found by.** A model tester of the clients.

**Symptom.** One of two URLs gave a false header hash. A stream threw `cursor_invalid` for a final block, and a payment timed out after about 85 claims and fences.

**Cause.** The hashes have no proof, and a tie counted as a replaced block.

**Fix.** At a tie, the client follows the parent hashes from a recent verified header.

**Cost.** That reads each header in between. If it outlasts `timeoutMs`, the call throws `answer_unconfirmed`, and needs a third URL.

**Test.** `disputed-headers.test.ts`.
