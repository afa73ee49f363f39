# A power loss destroyed an old, durable header

**Found by** a model tester, with fresh seeds of the simulator. About 2% failed with `cannot read a final header`, such as 91000084 and 91000134.

**Cause.** No bad sector was involved, as first guessed. To [keep receipts short](replaced-disk-receipt-size.md), a holder adds certificates
to stored headers, and rewrote each record in place without a sync. Every second record spans two sectors, so a power loss could keep half
of the write, which fails the checksum. A peer could repair that, unless it had lost the same header. A header repair rewrote the intact last
header of its proof in the same way.

**Fix.** The new records are first made durable in `headers/pending-records`, which is removed once their segments are synced. A start writes those
that are damaged again, before it looks for the last header. The repair adds its certificate in the same way.

**Rejected.** A sync alone only shortens the window. Rewriting only records within one sector assumes that writes tear at sector boundaries.

**Tests.** `CrashWhileCertificatesAreAddedKeepsEveryHeader` and `CrashDuringARepairKeepsTheIntactHeaderThatGetsItsCertificate` crash at every
operation.

**Cost.** One new temporary file, and a sync of it, of its directory and of the segment for each batch of added certificates. Appends do not wait for them.
