# An empty validator aborts on a lost chain

**Fixed.** `test_empty_validator_leaves_the_lost_chain_of_a_restored_holder` is the regression test.

**Symptom.** After a lossy restore, one holder was restored from a backup of the lost chain, and started first, with empty validators. They stored its headers, showed
`finalized_height` 0, and aborted with "both final at 6" when the current holders started. The validators and holders that had the current chain kept running.

**Cause.** `FinalityTracker` stores the headers of any valid finality certificate, and a lost chain has valid ones. Validators know no generation.

| Option, by argument | Verdict |
|---|---|
| Store no header before a certificate covers the restart challenge | A lying upstream can still answer a `FinalityRequest` with the lost chain |
| Prefer the higher view | Retired keys could replace a verified chain |
| A validator without a voting record discards its headers and hand-overs at a conflict, and starts again | Chosen: `ChainDiscarder`. It has signed nothing, so it is then an empty disk, and it need not know which chain is current. |

An unused record counts as none. A validator still aborts if it has a used record, even a restored one, or has shown a `finalized_height`: then it may have vouched for one of the two chains.
After a discard, a restored record's lock would also lead it back to the lost chain.

One that had taken a hand-over of the lost chain heard no node of the current one, so it met no conflict. It now gets a [refutation](../../decisions/consensus/lost-handovers.md).
