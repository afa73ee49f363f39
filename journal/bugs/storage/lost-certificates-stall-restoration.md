# A lost certificate segment stalls the restoration of history

**Found by** a model tester of the removal guard and the pruned timestamps.

**Symptom.** The only current holder lacked a `.certificates` segment. Four restored holders stayed unready for the 70 to 90 s observed (2 of 2 runs), although the
validators had the certificates. Copying a validator's segment repaired it.

**Cause.** Holders asked only holders for proofs, and the survivor claimed blocks that it could not prove.

**Fix.** Holders [ask validators too](lost-header-above-snapshot.md). A holder omits from its claim every block without a readable finality proof,
which replaces the rule for damaged headers. The removal guard still counts those blocks.

**Failed attempt.** Omitting them at once made the restored holders of the tester's script ready in the middle of the repair, and then discard their indexes.
The claim now stays until two consecutive checks find no progress.

**Tests.** `LostCertificateSegmentDoesNotStallRestoredHolders` and `RestoredHoldersDoNotWaitForCertificatesThatNoNodeHas`.
