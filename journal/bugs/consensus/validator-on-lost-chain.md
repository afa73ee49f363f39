# An empty validator aborts on a lost chain

**Open.** `test_empty_validator_leaves_the_lost_chain_of_a_restored_holder` is the expected failure.

**Symptom.** After a lossy restore, one holder was restored from a backup of the lost chain, and started first, with empty validators. They stored its headers, showed
`finalized_height` 0, and aborted with "both final at 6" when the current holders started. The validators and holders that had the current chain kept running.

**Cause.** `FinalityTracker` stores the headers of any valid finality certificate, and a lost chain has valid ones. Validators know no generation.

| Option, by argument | Verdict |
|---|---|
| Store no header before a certificate covers the restart challenge | A lying upstream can still answer a `FinalityRequest` with the lost chain |
| Prefer the higher view | Retired keys could replace a verified chain |
| A validator without a voting record discards its headers, hand-overs and `confirmed-height` at a conflict, and starts again | Proposed, and not built. It has signed nothing, so it is then an empty disk. One that has voted still aborts. |
