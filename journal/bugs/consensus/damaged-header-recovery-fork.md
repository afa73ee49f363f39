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

## Headers and certificates both lost

The same recovery replaced final blocks if the survivor had lost all of `headers/`: nothing else on its disk was consulted, and a block
does not show whether it is final.

**Fix.** `stored_final_height` is the maximum over all evidence on the disk: headers, certificates, snapshots, the index and the pruned height.
The first two were all that a short chain had, so a holder now also writes its newest certificate to `blocks/final-certificate`.
That raises the lock, and the headers are computed again. If that file is missing too, as on a disk of 0.2.0, and the headers
are gone or below other evidence, every stored block counts as final, and a lower lock is refused. That height is stored, so a restart keeps it.

**Rejected.** Always counting stored blocks as final would refuse nearly every recovery, because a halted chain has pending blocks. A final
height in each commit of the block log would miss the blocks that became final after the last commit.

**Tests.** Six more in `test_damaged_survivor.py`, and `FinalityCopyTest`. `test_headers_without_certificates_stop_the_recovery` now also
deletes the copy, with which that recovery succeeds and keeps the payment.

**Failed attempt.** Syncing the copy with every header put a third `fdatasync` before each receipt, and two simulations then missed their limits:
`MisledHolderIsReadyMostOfTheTime` (5 ready seconds of 20) and `stall_relay_in_3_groups` (5,060 ms of 5,000). Whether the delay or the shifted
random numbers did that was not traced. Syncing it only every 1,024 heights [allowed a fork](../storage/stale-certificate-copy.md), and was undone.

**Cost.** One new file, and one write for each certificate.

**Open until later.** A disk of 0.2.0 that has lost only its newest headers has no evidence of their heights, whose blocks look pending.
With the copy deleted to model such a disk, 5 of 5 recoveries locked height 3 below a payment at height 4, two of them with the voting record and the index intact.
The [kept blocks of a generation](../../decisions/consensus/generations.md#kept-blocks) fixed that: `test_lost_newest_headers_without_a_certificate_copy_revert_no_payment`.

**Failed attempt.** Counting every stored block as final whenever the copy is missing refused that recovery. It also refused the recovery from an intact
backup without a copy that had one pending block, with `recovery_outdated`, which cannot be accepted. Backups of 0.2.0 have no copy, so it was dropped.
