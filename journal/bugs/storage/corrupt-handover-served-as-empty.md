# A corrupt hand-over was served as an empty list

Found by a model tester of the storage, in 0.2.0.

**Symptom.** After one flipped bit in `handovers`, `GET /v1/handovers` returned no hand-overs until a restart.

**Cause.** A failed read counted as the end of the list.

**Fix.** The request gets 503 `unavailable`. The store remembers the epoch, and the node names it in its status on a bootstrap link, so a
producer sends the hand-over again. It is verified, compared with the hash of the original, and rewritten in place. No read, no repair:
the file is not scrubbed, and a start drops and refetches a damaged suffix as before.

**Test.** `tests/cluster/test_handover_repair.py`.

**Cost.** 32 bytes of memory for each epoch.
