# One slow signature failed unrelated payments

**Found by.** A model tester of the clients.

**Symptom.** A signer that held one large payment made 20 small ones time out, although it had signed them.

**Cause.** The wallet awaited signatures in groups of up to 64.

**Fix.** Each returns by itself. At most 256 calls of the signer overlap, as before.

**Failed attempt.** Starting one signature in each turn of the event loop gave almost each transaction with a `reference` its own store commit. 15,000 took 30 to 93 s instead of 8 to 9 s.

**Test.** `other-senders.test.ts`: "withholds one signature".
