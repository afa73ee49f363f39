# Locks without proofs: validators claim them

## Problem

Holders of 0.2.0 stored a block before they checked its timestamp, and its validators stored no lock proof. So after an upgrade, a holder's disk looked the same for a block that validators had locked, which must become
final, and for one that a lying leader had misdated. Holders [accepted both](../../bugs/time/upgrade-after-corrected-clock-jump.md). `UpgradeAdmitsNoForgedBlockThatAnEarlierVersionStored` showed the wrong dates.

## Options

Only the last was built. The others were rejected by argument, and have no measurements.

| Option | Objection |
|---|---|
| Date such blocks by their checked neighbours | The ledger does not say which blocks became final after the upgrade, and 0.2.0 and 0.2.1 share a rules version. The header would stay wrong. |
| Trust the lock in the holder's own record | Holders of 0.2.0 have no record |
| Require a lock only for timestamps in the future | A backdated block passes, and so does a postdated one if the upgrade lasts longer than the forged offset |
| Holders survey the validators, as for a recovery | Each holder collects all reports, and displaces the surveys of an operator who uses its key |
| **Validators send signed claims of their locks** | One more message |

## Rules

- A stored block of earlier rules passes only if its timestamp would pass now. Otherwise the leader drops it, and orders its batches again. No block passes with a timestamp in the future.
- A validator whose stored lock has no proof, and is not released by the highest certificate, sends a signed claim every 500 ms.
- A block that a third of the stake claims, itself or through a descendant, counts like the block of a lock proof.

A third of the stake includes an honest validator, and that locks only blocks with custody. So a claimed block has passed the holders' checks when it was new. The same threshold is the least stake that can deny
a view its quorum, so the chain resumes whenever all validators vote. Claims change no voting rule, and so do not affect agreement or the model.

A lock from a recovery is not claimed, because a lying validator can report a block without custody to the draft.

This deletes both exemptions for clocks that were set back. It also ends two halts: a lock without a proof on a holder's removal, and on a block that at most f holders have.

## What remains

**A halt while validators are absent.** Take four equal validators, of which one is absent, and one claims a stale block and refuses every proposal without it. In history A the claimant is honest, and the block may be
final. In history B it lies, with the leader that forged the timestamp. The running nodes have the same disks and messages in both, so a rule that resumes A misdates a block in B. The holders wait. Before this change they resumed if f + 1 had the block.
`LockWithoutAProofNeedsTheClaimsOfAThirdOfTheStake` shows the halt, and its end when another locked validator returns.

**Blocks that got custody under an earlier version.** 0.1.0 checked no timestamp, and 0.2.0 stopped checking after f + 1 failed views. If validators have locked such a block, its finality certificate may exist, so its header
cannot change. It is [dated](../ordering/block-time.md) like the blocks that those versions finalized.
