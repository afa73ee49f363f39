# A power loss during the repair of a certificate destroyed an intact header

**Found by** a model developer, who read the code after [a similar fix](power-loss-tore-old-header.md).

**Cause.** If a header was intact and its certificate corrupt, the repair rewrote the header's record in place, and a power loss could tear it.

**Fix.** Such a record goes through `headers/pending-records`, like one that gets its first certificate. Only a record that is already damaged is written directly.

**Test.** `CrashDuringARepairKeepsTheIntactHeadersOfCorruptCertificates` crashes at every operation. It lost a header without the fix.

**Cost.** Such a repair also writes and syncs the redo file.
