# The backup of a running holder ended with an uncertified block

Found by the full test run: `test_backup_under_load_ends_at_a_certificate_and_retires_no_wallet` failed once, with blocks 1 to 8 and the certificate of 7.
A recovery from such a backup can retire a wallet, or warn with `recipient_uncertain`.

**Cause.** Two races give that result; the files did not show which one it was.

- Since 0.3.0, the end of the log was the size of the block file, but the awaited blocks were those of the offset file. A block gets its offset only after its sync. One that was being synced was thus neither awaited nor cut off.
- Since the backup awaits only descendants of the final block, it listed the tail above the last *header*, and searched it from the last *certificate*. If a scan found a header without its certificate, the search ended at once.

**Fix.** The end of a file is the committed size of the same offset records that list the tail, and the tail starts at the certificate.

**Tests.** `CertifiedEndTest.BlockWhoseSyncHasNotEndedIsAwaited` ([since replaced](backup-of-fresh-copy-drops-blocks.md), it first expected the omission) and `TailIsAwaitedWhileAHeaderPrecedesItsCertificate`. Both failed without the fix.

**Cost.** None.

**A third cause.** A model tester then found that a holder can store block N + 1 before block N, and only a suffix of the log was cut off. That left an uncertified block in 6 of 687 backups at a block interval of 1 ms,
and in none of 353 at the default. The backup now removes each such block from its copy, and moves the later records down. `LaterBlockThatWasStoredBeforeAFinalOneIsRemoved` failed without that.
