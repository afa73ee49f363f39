# Reads were stale with under a third of the holders lying

**Found by** a model tester who reproduced two limits that [current-answers](../../decisions/ordering/current-answers.md#quorum-intersection) had listed.

**How it showed.** With five holders and three custody signers, one liar and a partition made a read return the balance before a
receipt. With 2 liars of 8, or 3 of 16, a producer that had missed a hand-over kept serving the old state.

**Cause.** A custody policy below the default lowered the release quorum, and the read quorum did not make up for it. And a reader learns
of an epoch's end from the signers of its last block, of whom a read quorum had too few.

**Fix.** The two quorums depend on the number of holders alone. Validators commit an epoch's last block only with a release quorum of
signers. Custody certificates are not part of a finality proof, so stored blocks and receipts are unaffected.

**Tests.** `CurrentReadTest.FiveHoldersWithThreeSignersTolerateOneLiar` and
`EightHolderReadTest.TwoLiarsDoNotConfirmAProducerThatMissedAHandover` were expected failures. The second now also asserts that its partition finalizes no change. `HandoverCustodyTest` covers the
validators, and random schedules draw liars among weak policies again. A test in which a new epoch gave receipts without
any honest holder of the old one cannot be set up any more; it now keeps one.

**Cost.** A chain with a weak policy needs as many running holders for receipts as any other: four of five.
