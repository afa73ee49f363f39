# Rolled-back validators voted twice at one rank

**Found by** the random scenarios: seeds 91000379, 92000069, 92000124 and 92000234 at `04acdd0`.

**How it showed.** A failure domain with the leader, and most validators, were rolled back to images from before a view. That view started again, and a validator
voted for another proposal in its round 1. Nothing forked.

**Cause.** In seed 92000124, two of four holders had been in the view, so its proposal had no certificate. One of them was rolled back, and the other unreachable.
The running nodes had the same bytes as after a power loss before that view, from which they must resume. Only a sync at a release quorum before each view certificate could tell the two apart, and no
promise needs that: the documents count such a validator as faulty, and promise that final blocks stay. So the check asserted too much.

A holder also endorsed a Join for a view in which it had acknowledged a proposal, if it had not seen the certificate. A certified vote could thus be repeated, although the holders'
records denied the second one a certificate.

**Fix.** A holder endorses no Join in or below its acknowledged view. The check admits a second vote at a rank only if the first was lost with the disk, has no certificate, and
an endorsed Join for that view or a lower one followed it. A new check forbids two certificates of one rank. With these checks alone, the four seeds pass.

**Cost.** None was measured.

**Tests.** `ViewChangeTest.HolderEndorsesNoSecondStartOfAnAcknowledgedView`, and the mutation `repeated_view`.

**Another seed.** In 92000054, the scenario needed a recovery while a change of the governance keys was pending, and signed it with the new keys. It now uses those of the recovery's epoch.

**Review.** A model reviewer who did not write the exemption found it wider than needed. It accepted any endorsement, even an invalid one, a Join that was
endorsed before the disk was lost, and a view in which other rounds had certificates. It now requires a valid endorsement quorum, first sent after the loss, while
no vote of that view or a later one is certified. Lost votes of later views stay exempt, since those views follow the repeated one.
