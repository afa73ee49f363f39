# A second restore between the kept blocks and their start retired no wallet

**Found by** a model reading the code, as the rest of [an earlier bug](../storage/copy-ended-between-lock-and-start.md). Reproduced in the simulator, not on real processes.

**Symptom.** A recovery kept an uncertified opening, and its block became final. All holders were then restored to a copy with that certificate and without the start.
The second recovery retired no wallet, and a payment to that id was applied. If the opening was an abandoned fork, the payer meant another owner.

**Cause.** The draft took every account of the finalized state as certain. Only the lost start knew that the kept ones were not.

**Fix.** A holder recognizes a last final block whose certificate is from a later recovery, and reports the accounts that this block does not certify.
The draft retires them too. [The decision](../../decisions/consensus/kept-accounts-follow-from-the-certificate.md) has the options, and what remains.

**Tests.** `KeptAccountIsRetiredAlthoughASecondRestoreLosesTheStart` fails without the fix, with the outcome `applied`.
`AccountOfTheLastFinalBlockIsNotRetiredWithoutAnEarlierRecovery` fails if the certificate's view is ignored. `GenerationDraftTest` covers false reports.

**Cost.** Four bytes in such a report, and one read of a certificate for a survey. A holder's list of blocks is incomplete until it has read its last final block,
or for 3 s if that is lost. Nothing for a transfer.
