# A way out of a halt

## Problem

A validator without a voting record abstains until the others finalize. An independent check erased 11 of 32 validators at `f0f3f5e`:
the chain stopped for good, and `diagnose` advised starting nodes that were running. Since restored records count as empty, every
restored or copied cluster ends there too.

## Options

Only the last was built. The others were rejected from reading the code, and have no measurements.

| Option | Objection |
|---|---|
| Allow `--initialize` again | The lock and the view are lost. The model forks without either (`halt_no_lock`, `halt_no_view_floor`). |
| A new genesis from exported state | The chain id changes, so old receipts, nonces and signed transfers lose their meaning |
| A hand-over that only governance signs | Governance keys alone could then rebase the chain on an old block for every client, at any time. Applied late, it reverts whatever became final meanwhile. Two of them are a fork. |
| A hand-over that a quorum of validators co-signs, each leaving the old epoch | Safe, but it needs agreement of its own: two recoveries that split the signers deadlock. Its base must be a certified block that is not final and whose header names the old membership, so the executor, prover, header store, both clients and the audit all need a second rule. |
| **Governance replaces the lost records, within the epoch** | It cannot remove validators whose keys are gone |

A second kind of hand-over was the expected design. But what is lost is only a lock and a view, and a view change is already an
agreement on the highest lock. So governance signs upper bounds for both, and the ordinary protocol does the rest. No stored format,
receipt or client changes, and governance gains no power over a validator that votes.

## Details, and wrong guesses

- **Name processes, not validators.** A process without a record signs nothing, so a bound on what it forgot never expires. That settles
  replay, late application and competing recoveries, without an expiry time or a counter on disks that may be restored again.
- **Reports must be newer than the loss.** Otherwise a producer replays old reports with low locks (`halt_no_process_check`). The survey's
  nonce is the hash of the named process ids, so an offline signer can check the order. Hence there are at least two surveys.
- **Wrong guess: a third of the stake with intact records is enough.** A lost validator may have cast the second vote on a certificate
  that the others get only after they have reported. They then complete a finality certificate above the collected lock
  (`halt_no_left_view`). So a witness must have left those views. In a halt, the failing view changes do that within seconds.
- **Wrong guess: resume just above the highest reported view.** A forgotten Join for a higher view can still complete a view certificate on
  an old base, and an offline validator's old certificate could outrank new ones. A fixed jump repeats when one backup is restored twice.
  The floor is therefore the clock, which fits the 40 bits of a view until 2096.
- **Surveys use the consensus links.** Validators at home have no open port, so neither HTTP nor a file on each machine works for
  thousands. A survey is signed, and limited for each signer, so that no client or lying holder can displace the operator's.
- **Missing block data is never skipped.** The lock's block may be final somewhere. The check compares heights only, and a holder may still
  be replaying, so it is a warning that blocks signing and not a rule of the nodes.
- **A recovery is not stored.** If every node restarts between its application and the first certificate, it must be repeated.

## Results

The first model stored every set of signers and allowed two losses. It ran out of its 1.5 GB at 17.9 million states. With all quorums
stored as one value and one loss, it holds in 5.2 million, and each of five removals forks.

With 11 of 32 validator processes erased at 500 transfers/s, three times in a row, `cluster recover` took 1.4, 4.4 and 8.4 s, and no
transfer stayed unresolved. The last two began at once after the erasure, the first 8 s later. A `cp -a` copy of that cluster resumed in
3.6 s, its start included. That was at commit `07474a2`, on 32 cores with a load average of 86 to 88.

## Ordered blocks

Since the first vote round overlaps proving, a certificate orders blocks without proof or custody. A lost finality certificate may have
finalized any of them, so the recovery locked the whole order tip. If one of those blocks was withheld or unprovable, the chain stayed
halted: 2 of 15,000 seeds, and seed 6087267 at `4a5531f`. The way out, `--drop-ordered-blocks`, forked in the model.

Only the last option was built. The others have no measurements.

| Option | Objection |
|---|---|
| Lock only the commit tip, and rely on the witnesses' own locks | The named validators and the witnesses that missed the vote can be a quorum (`halt_no_reported_block`) |
| Drop the blocks that the holders report as missing or invalid | Holders with restored disks report a final block as missing. Safety would rest on producers. |
| Lock the highest reported locked block, as reported | One of 4,000 validators could invent a block, and halt every recovery |
| Accept a locked block only with its proof and custody certificate | Exact even against liars. But every vote would have to sync them, up to 1 MiB under `stark`, and every report carry them. |
| **Lock the highest reported locked block that a certificate has ordered** | A lying validator together with a faulty producer can still halt the recovered chain |

An honest witness signed every finality certificate, and so locked its commit tip, after verifying proof and custody. The voting record now
also keeps that proposal's links, which lead from the locked block through its justify's order tip. That justify is the highest certificate or
the one before, so reports carry both. If the links reach neither, the recovery locks the order tip as before, which is always safe. An
honest report has that effect only if its links did not fit into the record, which takes over 7,000 validators or blocks of the old rules,
or if no reporter has the earlier certificate any more and a faulty leader let the links end below the later one.

Wrong guess: the lock's rank can be the view floor. Then no certificate releases it, not even an older one that surfaces later and has
dropped the block, and the leader does not know what to commit. The rank is now K rounds above the certificate, like a real vote's at most.

The model holds in 2.2 million states. It has no proofs or holders, so only the simulator shows that the chain resumes.
