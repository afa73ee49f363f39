# Can a faulty leader reuse the attestations of erased holders?

**Suspected by** a model reviewer of [custody](../../decisions/ordering/custody.md). I did not reproduce it with a faulty leader.

**It can.** An attestation is a signature, and a validator cannot learn that its signer's disk has since gone. So a leader that kept a custody
certificate can have the block certified later. That is the state which an honest leader reaches if disks are lost during the vote, and
[its fix](receipt-without-three-copies.md) does not depend on the leader: no honest holder gives a receipt until three store the block.
The faulty leader can still hand out the certificate itself, which the promises' assumption on holders covers.

The same review found that inherited blocks skipped the [removal guard](../membership/removal-guard-lapse.md), which is fixed.
