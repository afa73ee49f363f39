# A receipt file keeps every hand-over, also under a checkpoint

**Problem.** A model tester's receipt file had 1.7 MB after 52 membership changes. A client with a pinned checkpoint distrusts the earlier epochs, so their hand-overs look useless.

**Decision.** They stay. I compared the options by reading the verifiers, and built none.

| Option | Why not |
|---|---|
| Replacing them by the checkpoint's header and membership | Only a verifier that pins exactly that checkpoint can check the file. A recipient with the genesis cannot, nor can any released verifier. Nor can the writer once it pins a later one: that rejects the old certificate, and the documented remedy, verifying without a checkpoint, needs the omitted hand-overs. |
| Fetching them during verification | A receipt would no longer verify offline, or after the cluster is gone. |
| An option for short files | It is a new feature, and leaves the default as it is. |

`ReceiptFileHasNoHandoverBeforeTheCheckpoint` remains an expected failure. Smaller hand-overs would be the fix that loses no evidence.

## A measured attempt

On a real cluster, three changes each added a validator, and a receipt file was then cut down to its last hand-over, as the test asks. With the genesis, this version and 0.3.0 both accepted the whole file, and both
refused the short one with `epoch_mismatch`. A new format could not help such a verifier either: without the omitted certificates, nothing connects the last epoch's keys to the genesis, and anybody can write that file with keys of their own.

The gain would be small too. Without indentation, each hand-over had 1,338 bytes of finality proof and 515 of delta, and a validator takes 452 in a membership. So 52 finality proofs are about 0.1 MB of the 1.7, and the rest is deltas.
A checkpoint is only a hash, so a short file must carry its whole membership, which has every member that those deltas added and that is still there. Only removed members and the finality proofs would be saved.
