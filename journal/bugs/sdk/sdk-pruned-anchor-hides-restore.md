# A store paid twice after a restore if its anchor was pruned

**Found by.** A model, as an open case of [the anchors](sdk-store-after-cluster-restore.md).

**Symptom.** An idle store paid an invoice that another program had paid on the restored chain.

**Cause.** The store trusted its records if no URL had the anchor's header. Refusing that case would block each idle wallet of a chain that prunes.

**Fix.** A restore needs a recovery, which raises the view to the Unix time in units of 4 ms. An anchor now has the highest view of its certificate and of the
earlier hand-overs. If its header is unavailable and the view has since made such a jump, the store starts a new generation. It then pays nothing until it has read each receipt.

**Limit.** A recovery with a much lower `--view-floor`, and a rollback of all disks, make no such jump.

**Test.** `cluster-restore.test.ts`: "if the replaced header is pruned at every URL", and "needs no archive for a pruned anchor that follows the recovery".

**Cost.** A store that was idle across a recovery until its anchor was pruned needs an archive, even if no block was lost. An anchor has 8 more bytes.
