# One slow signature failed unrelated payments

**Found by.** A model tester of the clients.

**Symptom.** A signer that held one large payment made 20 small ones time out, although it had signed them.

**Cause.** The wallet awaited signatures in groups of up to 64.

**Fix.** Each returns by itself. At most 256 calls of the signer overlap, as before.

**Test.** `other-senders.test.ts`: "withholds one signature".
