# A receipt file keeps every hand-over, also under a checkpoint

**Problem.** A model tester's receipt file had 1.7 MB after 52 membership changes. A client with a pinned checkpoint distrusts the earlier epochs, so their hand-overs look useless.

**Decision.** They stay. I compared the options by reading the verifiers, and built none.

| Option | Why not |
|---|---|
| Replacing them by the checkpoint's header and membership | Only a verifier that pins exactly that checkpoint can check the file. A recipient with the genesis cannot, nor can any released verifier. Nor can the writer once it pins a later one: that rejects the old certificate, and the documented remedy, verifying without a checkpoint, needs the omitted hand-overs. |
| Fetching them during verification | A receipt would no longer verify offline, or after the cluster is gone. |
| An option for short files | It is a new feature, and leaves the default as it is. |

`ReceiptFileHasNoHandoverBeforeTheCheckpoint` remains an expected failure. Smaller hand-overs would be the fix that loses no evidence.
