# A download that ended in the blocks of 0.1.0 could not be recovered

**Found by** a model tester of the operator's tools, with the real programs of 0.1.0.

**How it showed.** A chain of 0.1.0 was upgraded and shipped. `download --height N` of an old height reported `complete`, but the recovery stopped with `block_data_missing`:
block N + 1 was locked. That happened at 4 of 5 heights under load, and at none of 5 with the blocks of 0.2.0. Stores whose shipping ended in those blocks had the same cause.

**Cause.** A certificate of 0.1.0 can commit blocks above the one that it finalizes, and a recovery locks that commit tip. The download kept the certificate without those blocks.
Later versions commit only what they finalize.

**Fix.** A download omits every certificate whose commit tip is above its last header. The blocks after the remaining certificates are stored as before, and the recovery keeps them.

**Test.** `DownloadTest.LastCertificateCommitsNoBlockAboveTheDownload`, seen to fail without the fix.

**Cost.** Such a download has a slightly lower `final_height`, so its recovery retires the wallets that its last blocks open. No format changes.

**Elsewhere.** `backup` copies the blocks after the certificates, and cuts none from a node of 0.1.0. Six such backups under load restored.
