# A permanently refused account key could execute

**Found by.** A model reviewer who compared the documents. Bytes that are refused permanently never execute, but the refusal of a key
that is not of prime order was no rule of execution. A lying producer could order them, and provers proved the block.

**Fix.** Provers refuse such a transaction like one with an invalid signature, and it is evidence against its producer in the same way.
A rule of execution would have needed a new rules version, and the check at every holder. Replay is unchanged, so old blocks stay valid.

**Test.** `SegmentTest.RejectsAnUnusableAccountKey`.

**Cost.** A prover checks one point for each opening and rotation. Honest producers of all versions refused these keys, so no honest
tail becomes unprovable in an upgrade.
