# A corrupt hand-over could end a node

**Found by** a model tester of the core, from reading the code.

**Cause.** The check of an earlier epoch's finality certificate threw an I/O error if a stored hand-over was unreadable, although peers repair such a record.

**Fix.** The check drops the certificate. The failed read schedules the repair, and the request for headers is repeated.

**Test.** `EarlierEpochVerifierTest.UnreadableHandoverEndsNoNodeAndBlamesNoPeer`.
