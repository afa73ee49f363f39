# A rollback across a hand-over forks the chain (open)

**Found by** a model tester of the [rollback fix](rolled-back-disk-images.md), in 3 of 3 runs. 0.2.0 forks too. Of the holders A, B, C and
D, D is down. A change adds two holders, one in A's failure domain. C attests it, and crashes before it is final. The other four give a
receipt in epoch 1. After a power loss, A's domain and the validators return from images, with C and D. The same nonce gets a second receipt.

**Cause.** `FinalitySyncTracker::get_quorum_height` counts only the current epoch's holders. No release quorum of the previous epoch must have
synced the hand-over's certificate, so A, C and D endorse a Join of epoch 0. The change becomes final again, and the validators enter epoch 1
without an endorsement by its holders.

**No fix is coded yet.** A, C and D cannot tell this history from a power loss that destroys B just before the change is final. So a fix
must withhold the first receipt, or halt after that power loss. These designs were worked through on paper:

| Design | Problem |
|---|---|
| Restarted validators need a new endorsement in the next epoch | Epoch 0 can also finalize another block in place of the change. |
| A holder that has attested a change endorses no Join below it | A power loss with intact disks during a change can halt the chain. |
| Receipts wait until a release quorum of the previous epoch has synced the hand-over | Removed holders have no link to report that. Each holder must also store the confirmation, or every restart needs the old quorum again. |
| The same, in memory, and counting removed holders as synced | The fork remains after a restart, and with a replaced holder that returns. If C is destroyed, receipts stop. |
| A release quorum syncs the certificate that locks the change before validators finalize it, plus the first row | The most promising: the old epoch can still repair a stall. It needs a new phase, a stored lock and a model. |

**Test.** `HandoverRollbackTest.ReceiptOfTheNextEpochIsKept` is expected to fail. Its checker stops at the first conflicting vote in epoch 1.
No test covers removed or replaced holders.
