# No new replica passed a header that no node has

Found by a model tester of the core, in 0.3.0.

**Symptom.** One old header was corrupt on every holder. An erased holder caught up, but an empty replica stayed just below that height, and never served.

**Cause.** `HeaderFollower` asked only for the header after its last one. It had no counterpart of the members' skip to a later segment.

**Fix.** After 12 unanswered attempts it also asks for the start of the newest segment, and then repairs the skipped headers. The skipped-to header needs a certificate and
the confirmation of the holders, like any other. No link joins it to the stored chain, so the holders must also confirm the last stored header.

**Test.** `NewReplicaCatchesUpPastAHeaderThatNoNodeHas`. No test fails without the confirmation of the last stored header: a replica with a lost chain finds the conflict first.

**Cost.** Such a replica waits about 11 s before it skips. If the lost header is in the newest segment, it waits for the next segment, as a holder does. No message is new.
