# Clients took current blocks for lost ones

**Found by** a model tester of recorded histories.

**Symptom.** Final payments were unverifiable after a recovery that was applied late, and at a node that had missed a recovery. While a generation was final before its view floor, running SDK clients stopped with a false
`chain_mismatch`. An SDK stream ended at its next page after any generation.

**Cause.** Both clients called a block lost if its certificate's view was below a generation's number, above the lock. The stream's cursor had the old generation, and a refusal did not renew the head.

**Fix.** [Only header hashes decide](../../decisions/clients/current-chain-by-hash.md), and `keeps_certificates` is no longer read. A refused page fetches the head.
`ChainGuard` had the same mistake: one lost header from any producer stopped the client. It now counts only from a producer that passes a read barrier, and among three or more producers it needs two.

**Tests.** `DeclaredLossTest.ReceiptAboveTheLockSurvivesWithItsOldCertificate`, `DeclaredLossTest.LockDoesNotConfirmALostReceipt`, `HeadVerifierTest.HeadWhoseCertificatePrecedesItsGenerationIsCurrent`,
`ChainGuardTest.LostHeaderOfALiarOrOfStaleNodesStopsNothing`; in `declared-loss.test.ts`, "a stream continues on its next page after a generation has started" and "a client continues while a generation is final before its view floor".

**Cost.** After a generation, the C++ client asks other producers for the header of each earlier block, also below the lock.
