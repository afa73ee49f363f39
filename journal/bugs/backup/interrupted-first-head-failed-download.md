# An interrupted shipment of a generation's start made `download` fail

**Found by** CI: `NoHeadIsBetweenTheLockAndTheStart` failed in 28 of 400 runs.

**How it showed.** If a shipper had written the run with a generation's start, and the write of its head failed, `download` failed with `history_forked`. Before the fix of [lost heads](hidden-head-shortened-download.md), it ended at the previous head.

**Cause.** That store equalled one whose head was lost or deleted. The test reached it only if the parallel uploads left exactly enough writes for the run.

**Fix.** A run that may be the first of a generation gets a marker under `splits/` before it, and one under `published/` after its head. `download` skips a run with only the first, whose blocks no shipper has reported as shipped.
A head that is lost later still needs a choice. Following the start instead would take a rehearsal whose head was deleted.

**Test.** `StartWithoutAHeadNeedsAChoiceAfterAFailureAtAnyWrite` fails each write in turn, and expects the refusal again since a [later fix](lost-head-with-its-headers.md). The first test is unchanged, and passed 400 of 400 runs.

**Cost.** After the first recovery: two small objects for each start of a generation or of a shipping process, and a second read of each shipped header.
