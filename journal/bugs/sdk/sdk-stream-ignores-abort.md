# An aborted stream went on during an outage

**Found by.** A model tester of the clients.

**Symptom.** After its signal, the stream sent 74 more requests, and threw `timeout` after 59 s.

**Cause.** It read the signal only between pages, not between the attempts for one.

**Fix.** Each attempt for a page or for the cursor's block reads it first.

**Test.** `responses.test.ts`: "sends nothing after an abort".
