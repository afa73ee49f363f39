# Generations: the interval between a lossy recovery and its declaration

## Problem

A recovery with `witnesses_missing` looked like any other. After a restore that lost a wallet's opening, the next wallet got its address and spent
what was sent to it. A `start_generation` transaction that skips account ids fixes that only if nothing executes before it, and validators,
which never see a transaction, cannot check that.

## Options

Only the last was built. The others were rejected by argument or by the model, and have no measurements.

| Option | Objection |
|---|---|
| Admission refuses everything else | A lying leader skips admission, and a restarted holder has forgotten the recovery |
| The recovery locks a generation block that it fully determines | The block contains the signatures that would have to cover its id. A lock also ends with its epoch, and kept blocks can end the epoch. |
| Validators check timestamps against the view floor | Safety would rest on clocks, and validators store no recovery |
| The start travels inside the recovery | A lying holder forwards it to the validators before any honest holder has synced it (`generation_one_phase`) |
| The start names its parent block | A finality certificate of the lost chain can surface at any time, and would invalidate it |
| **Holders sync the start first, and withhold custody from anything else** | Needs two signatures for each signer, and one more round trip |

## The model

`spec/generation.pml` has two losses, restarts, replayed starts, and leaders that order any three blocks. It holds for four, five and seven holders,
in 80,772, 187,445 and 423,043 states; the last has one loss. Each of these removals fails:

| Rule | Without it |
|---|---|
| Validators get the recovery after a release quorum has the start | The other holders and the liars certify a payment |
| A holder answers after its sync | A restart has the same effect |
| A later recovery does not clear the start | The first gave the validators records, so the second has witnesses and looks lossless |
| The highest number wins, and the block must start that one | The start of an earlier restore, with too few placeholders, is replayed |
| The start counts once it has executed | A leader orders one that execution skips |
| Format 1 is refused too | Only format 2 carries a generation |
| A stored block needs the start to name it | A restarted holder's own tail passes, and format 2 of the old generation is valid until the start |
| The start follows the kept tip | A lying leader drops the kept blocks |

**What the model could not exclude** (`generation_reach_old_block`): attestations name no view, so a custody certificate from before the loss stays
valid, and a lying leader can finalize its block. Holders must then accept it, or halt for good. Its transactions all precede the loss. Excluding it
needs validators to tell new attestations from old ones, which is a new voting rule. It was [added later](custody-generations.md).

A release quorum suffices while the absent and the lying holders cannot certify custody. With 16 holders that is 7 together, although 5 may be absent and 5
may lie. So `apply` waits 3 s for all of them, and holders pass the start on.

## The transaction

The first design had a sender, a nonce, an epoch and the registry's sequence, like a registry change.

- Governance has no wallet, and a wallet's nonces revert with the restore. So the leader builds the transaction, and it has no outcome. No index, stream or
  released client ever sees it.
- Epoch and sequence are unknown while kept blocks have not executed. Ascending numbers prevent a replay instead.
- It is alone in its block, so no later transaction of a segment can name a placeholder. The prover computes the new root from the last account's path and
  one hash for each level. Its witness has the same size for 1 and 262,144 placeholders.

**Wrong guess: `lock_height` is the recovery's locked block.** That block may be uncertified, and the lost chain may have replaced it. Clients skip their
comparison up to `lock_height`, so it is the highest *finality* certificate.

## The default placeholder count

This default was [removed](lost-addresses.md).

A constant fails when one backup is restored twice: the second generation skips the same range, and reuses the ids that were opened after the first.
Nothing on the restored disks knows of them. Only the clock has moved, so the count grows by 10 a second of the state's age. A model tester then opened 401 wallets in the 7 s between two restores,
and a lost address got a new owner. So the term also has 100 times the root of the age in milliseconds, which is steep while restores follow each other quickly.
No default is exact, and a relative count misled that tester even when given by hand, so `--highest-wallet-id` takes the absolute id. The term ends at 2^21 or
the ledger's size, or a month-old copy of a development cluster would need 2.5 GB for each holder.

| `--placeholder-count` | `cluster recover`, three runs, s | A holder's resident memory, MB |
|---|---|---|
| 0 | 3.5, 3.4, 3.3 | 35 |
| 65,536 | 3.4, 3.4, 3.3 | 50 |
| 1,048,576 | 3.4, 3.3, 3.3 | 202 |
| 16,777,216 | 7.4, 5.4, 5.4 | 2,563 to 2,630 |

That is with 4 holders, 4 validators and 100 wallets, on 32 cores at a load average of 33 to 42. The time includes the start of the nodes.

## Kept blocks

[Earlier attempts](../../bugs/storage/uncertified-blocks-replaced.md) put stored blocks into the consensus lock, and failed on three objections.

| Objection | Answer |
|---|---|
| An unprovable or invented block halts the chain for good | Holders verify the signatures before they report. The tip is no lock, so a second recovery replaces it. |
| A fork looks like the final chain | It does. The draft lists every chain with transactions, and the signers accept the choice. |
| The recovery's epoch cannot certify blocks after a membership change | The holders' rule outlives the epoch, so each block is finalized again in its own |

The newest timestamp wins, not the greatest height: a fork is abandoned before its replacement is ordered, and can be longer.

With 300,000 transfers in 1,195 uncertified blocks on one of five restored holders, `cluster recover` took 13 s and one view, and every balance was as before the
restore. That was one run, at a load average of 76 on 32 cores. A holder lists at most 16,000 blocks, because the block tree links no longer tail.

## Limits that remain

**Blocks on no reachable disk.** See [that argument](../../bugs/consensus/recovery-without-witnesses.md). The loss is now declared.

**The owner of a kept wallet.** A stored block without a certificate is the same bytes whether it became final or was abandoned. If it opens a wallet, keeping it
can give a lost address another owner, and dropping it loses a final block. The first needs a backup that ends between a leader change and the
replacement block; the second needs only a backup under load. So it is kept. Freezing such wallets until a registrar confirms them would be safe in both
cases, but needs a witness for each and a compliance authority, and was not built. That argument was wrong: such wallets are now [retired](lost-addresses.md).

**A rollback of every disk.** Let all disks be imaged at time t. In history A the power fails at t. In history B the chain runs on, gives a receipt, and every
disk returns to its image. Each node then starts from the same bytes in both, and receives the same messages, because its peers do too. Its clock shows
some later time in both. The promise that a cluster resumes after a power loss of all nodes makes it resume in A, so it resumes in B and replaces the block.
Only a party outside the images can tell them apart, and that is a client with the receipt.

Letting its certificate halt the holders would not prevent the loss, because the chain has resumed before the client returns. It would let anybody who has
run a copy of the cluster, or holds retired keys, stop the ledger. So the certificate goes to `ConflictMonitor`, which only reads the header store.
`test_rollback_of_every_disk_reverts_no_payment` stays as the expected failure. Afterwards `--declare-loss` starts a generation on the running chain.
Nobody knows where that chain forked, so its `lock_height` is 0.
