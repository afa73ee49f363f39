# A rollback across a hand-over forked the chain

**Found by** a model tester of the [rollback fix](rolled-back-disk-images.md), in 3 of 3 runs. 0.2.0 forks too. Of the holders A, B, C and
D, D is down. A change adds two holders, one in A's failure domain. C attests it, and crashes before it is final. The other four give a
receipt in epoch 1. After a power loss, A's domain and the validators return from images, with C and D. The same nonce gets a second receipt.

**Cause.** `FinalitySyncTracker::get_quorum_height` counts only the current epoch's holders. No release quorum of the previous epoch must have
synced the hand-over's certificate, so A, C and D endorse a Join of epoch 0. The change becomes final again, and the validators enter epoch 1
without an endorsement by its holders.

**Fix.** A holder assembles the hand-over only once a release quorum of the *ending* epoch has synced the last block's certificate. Until then
all old holders, removed ones too, still have their links, and their grants already report what they have synced. The stored hand-over is
itself the durable confirmation, so no message or format changes. Every endorsement quorum of the old epoch then has a holder that either
refuses a lower base, or has left that epoch. Rolled-back validators get only certificates for the last block, which carry no process over,
so they need an endorsement in the next epoch too. A holder that has a final header of a later epoch does not wait: that hand-over has existed.
A lying holder can still assemble it early; the promise about rollbacks assumes honest holders.

**Cost.** A change pauses for one more sync and message between holders. If the old holders lose their release quorum between the attestation
and the certificate, nothing finalizes until one returns, with any disk, even if the new holders would suffice. A power loss needs no operator.

**Rejected.** A, C and D cannot tell this history from a power loss that destroys B just before the change is final. So a fix
must withhold the first receipt, or halt after that power loss. These designs were worked through on paper:

| Design | Problem |
|---|---|
| Restarted validators need a new endorsement in the next epoch | Epoch 0 can also finalize another block in place of the change. |
| A holder that has attested a change endorses no Join below it | A power loss with intact disks during a change can halt the chain. |
| Receipts wait until a release quorum of the previous epoch has synced the hand-over | Removed holders have no link to report that. Each holder must also store the confirmation, or every restart needs the old quorum again. |
| The same, in memory, and counting removed holders as synced | The fork remains after a restart, and with a replaced holder that returns. If C is destroyed, receipts stop. |
| A release quorum syncs the certificate that locks the change before validators finalize it, plus the first row | It needs a new phase and a stored lock. |

The third row failed only because it delayed the receipt instead of the hand-over.

**Tests.** `HandoverRollbackTest`, for added, removed and replaced holders; `ReceiptOfTheNextEpochIsKept` forks in all three without the rule.
So do the model's `endorsement_early_*`. Half of the random rollback phases now cross a membership change. Three older tests need a hand-over that most
holders have missed, and now forge grants to get one.
