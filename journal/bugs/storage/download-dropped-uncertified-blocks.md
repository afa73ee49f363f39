# `download` dropped the shipped blocks after the last certificate

**Found by** a model tester of suspected losses.

**Symptom.** One certificate covered many blocks, and the store lagged. It had 67 blocks, and `download` gave 13 as `complete`: 54 final payments were missing.

**Cause.** The shipper cuts a run after 64 blocks, and `download` discarded the headers after the last certificate unless `--height` was given.

**Fix.** One path for both: every block up to the head is stored, and the recovery keeps those without a certificate.

**Test.** `ShippingTest.DownloadKeepsTheBlocksAfterTheLastCertificate`.

**Cost.** Those blocks are authenticated only by the head, like those on a holder's disk. Wallets that they open are retired.
