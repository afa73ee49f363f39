# One damaged header on the surviving disk made a recovery fork

Found by a model tester of the recovery and backup fixes. 0.2.0 has it too.

**Symptom.** All holders but one were restored from an older backup. The survivor had one flipped bit in header 2, or no certificate file.
A recovery with `--accept witnesses_missing` locked height 6 of 392, and one nonce got two receipts.

**Cause.** A start took the first bad record of the newest segment for a torn tail, and deleted every later header and certificate.

**Fix.** A start deletes no intact record. The node adopts its highest stored certificate, which raises the lock, and appends the later
records again once the gap is fetched or computed. A header without a certificate is reported as final, so a lower lock is refused.
Each sync also writes back a deleted file of the newest segment, and the scrub notices one of any open segment.

**Failed attempt.** Continuing from the highest certified header, with gaps below it, failed the simulated power losses: unsynced writes persist
out of order, and a holder does not compute a header below its last one again.
Separating torn from damaged records by the last synced height was rejected: a validator syncs only every 1,024 headers.

**Tests.** `tests/cluster/test_damaged_survivor.py` and `HeaderStoreTest.BitFlipDropsNoLaterProof`.

**Cost.** A start reads the newest segment twice. If no node or receipt has the certificate of a stored header,
the recovery is refused while that node runs. No format changed.

**Still open.** A block whose header and certificate are both lost looks like a pending one, and a recovery without witnesses can replace it.
A snapshot would show some of those blocks as final, but is not consulted. The expected failure is in the same test file.
