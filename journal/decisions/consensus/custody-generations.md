# Custody certificates name the generation

## Problem

An attestation named only the chain, the epoch and the block, so a custody certificate outlived a restore. Before the generation started, a lying leader could
finalize such a block in place of the kept ones, which the signers of the recovery had chosen. The model reached that state as `generation_reach_old_block`.

## Options

Only the last was built. The others were rejected by argument, and have no measurements.

| Option | Objection |
|---|---|
| The recovery locks the kept tip | An unprovable or invented block would halt the chain for good, and a lock ends with its epoch |
| Attestations name the view | Every view change would need new attestations |
| Attestations name the latest recovery | Holders that lose `consensus/recovery` could never satisfy the validators again. A generation's number is in the ledger. |
| Every validator that receives the recovery applies the rule | A recovery that was signed for a copy of the cluster would halt the original, whose holders have no such start |
| Validators adopt the highest number of any custody certificate | A custody quorum of liars could halt the chain beyond its own removal |
| **Attestations name the generation, and the validators that a recovery names require it** | Needs 16 bytes in the voting record, and 8 in each certificate |

## Rules

1. A holder signs the highest generation number that it has synced or finalized, and attests its chain again when that rises. A certificate has one number.
2. A recovery that starts a generation says so under its signatures. A validator that it gives a record stores the number, for all later epochs, and commits no block with earlier custody.
3. While a start is pending, a lock does not outrank its kept blocks.
4. A holder that has the start and the recovery gives up its own lock above the recovery's, and acknowledges no block with earlier custody.

**The sketch in the review had only the first two.** Anybody can assemble a lock proof from the old certificate, and holders attested the blocks of a lock proof again,
which would have given them the new number. The model fails as `generation_no_kept_precedence` without the third rule, and as `generation_no_custody_number` without the second.
With those three, it holds for four, five and seven holders, in 104,008, 238,630 and 488,005 states.
`CustodyFromBeforeTheLossDoesNotReplaceKeptBlocks` has a leader that tries both.

**The first version halted in that test.** The liar replayed an old proposal, the holders' records locked its block, and they then acknowledged no proposal of the kept chain. The model has no
acknowledgements of proposals, because they only withhold certificates. The fourth rule fixes that.

The start must still reach the holders first. A recovery on a running chain names no validator, so the model lets each recovery give the number or not.

## Formats

Generation 0 has the claim of version 0.2.1, so its lock proofs verify. The record's two numbers follow its last field, where earlier versions wrote zeros.
The recovery's flag is the top bit of its view floor, which is below 2^40. So a stored recovery of 0.2.1 keeps its bytes and its signatures.

## Cost

A validator that the recovery does not name can be locked on a block that conflicts with the kept ones. It needs to miss the survey, or to lock the block after it. Holders no longer attest that block, so the chain
halts if that validator is needed for a quorum. The next draft has its lock.

## What remains

**A quorum certificate that the survey missed.** If one commits a block that conflicts with the kept ones, a leader can start a view on it, and the chain continues there. In history A the next certificate of
that view finalized the block, a client has its receipt, and the kept blocks are an abandoned fork. In history B that view failed, and the kept blocks became final later. All reachable disks and the certificate are the same in both,
so either choice replaces a final block in one of them. Consensus takes the certificate, as the draft would have if its holder had reported it. The generation's `lock_height` is below both, so the loss is declared.

**A quorum without a named validator.** Validators that kept their records and returned after the draft can finalize without the recovery, before or after it.
