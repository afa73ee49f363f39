# A lost capture could not be repeated after a long restore

Found by a model tester of the restores, in 0.3.0.

**Symptom.** A restore lost a capture, and outlasted the reservation. The leader expired it in the first blocks, the payer was refunded, and the resolver's repeat got `reservation_expired`.

**Cause.** The expiry follows the block timestamps, which do not stop during an outage.

**Fix.** While payments are suspended after a restore, an expiry is skipped and a capture is not late. The funds stay reserved, so nobody can spend them meanwhile. `spec/reservation.pml` compared the rules first:

| Rule | Result |
|---|---|
| Version 3 | The capture cannot be repeated |
| The outage does not count toward the expiry | The same, if the repeat takes longer than the time that remained. It would also need a clock for each generation in the state. |
| **Nothing expires until governance resumes payments** | Every lost capture can be repeated, and no void is revived if the resolver repeats only what it did |

**Test.** `LostBlockTest.LostCaptureCanBeRepeatedAfterALongOutage` was an expected failure.

**Cost**, until [governance had to approve captures](capture-of-a-released-reservation.md). Until payments resume, a resolver can also capture a reservation whose void or expiry was lost, after its expiry time. Before, it could only until that time. `ResolverCannotCaptureWhatALostBlockReleased` is expected to fail.
The restored disks are equal whether the lost block had a capture or a void, and a resolver can sign a capture at any time, so no rule that reads only the disks and the transaction allows one and refuses the other.
A receipt could tell them apart, but a rehearsal's receipts verify too. I chose the rule under which an honest resolver loses nothing; a freeze of the resolver, or a revocation of its token, stops the others.

**Still open.** A recovery with `--allow-payments`, or of holders that run release 0.3, suspends nothing.
