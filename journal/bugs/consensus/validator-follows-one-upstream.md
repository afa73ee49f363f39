# A validator took a hand-over from one upstream

**Found by** the model developer of [the rules for hand-overs](../../decisions/consensus/handover-acceptance.md), in `spec/adoption.pml`.

**Symptom.** A relay or bootstrap endpoint with the disk of a rehearsal moved a validator to that chain's next epoch, for good.

**Cause.** Validators, aggregators and nodes that await admission stored any valid hand-over above their final height from a peer that they had dialled.

**Fix.** One such peer suffices only if hashes link the hand-over to the node's final header, as they do for a validator that has seen the last proposal. Otherwise two with different keys must send it.

**Tests.** `ValidatorDoesNotTakeTheHandoverOfOneUpstream`, and the configurations `adoption_one_upstream` and `adoption_no_link_check`.

**What failed.** `HalfOfThePreviousHoldersDoNotConfirmEachOther`: a new holder waited 500 ms before it asked its second endpoint. It now dials that at once.

**Cost.** A new node needs a second bootstrap link, and a lagging validator with one upstream needs one, after 2 s. No message changes.

**What remains.** Two members of one copy suffice, and so does one for a validator whose headers end before the fork (`adoption_foreign_upstream`), or [that no other peer answers](single-endpoint-stopped-at-an-activation.md).
