# Which attestations count, and how many

## Problems

An independent check of `f0f3f5e` found three.

1. A block finalized with one copy. Its other signers had been erased 10 s earlier, and the leader reported one live holder.
2. A leader had honest holders attest private forks until every other holder had 32,768 uncertified attestations of each. Further
   ones were dropped, and only finality released entries, so the chain stayed halted after the leader was gone.
3. Three signers among four holders leave two copies if one lies.

The first two have one cause: an attestation was kept as a permanent fact, although it describes the signer's disk at one time.

## Decision: one chain for each holder, for as long as its link

The tracker keeps one attestation for each holder and height. Another block at a height replaces that entry and all above it. A new
link clears the holder's chain, and the holder resends it. The leader assembles each proposal's certificate anew from live holders.
Followers apply the same rule before they blame the leader for not proposing. Stored and relayed certificates still select the tail
and mark outcomes as pending.

| Option | Result |
|---|---|
| Keep the quota, and evict the oldest entry or clear it at a view change | Not built. It fixes only the second problem. |
| Sign the process's incarnation into the attestation | Not built. Validators cannot tell which incarnation is current, and the link already tells the leader. |
| Require only a connected signer | Not built. After a power loss the link stays open until its keepalive expires. |
| One chain for each holder, from live holders | The erased-signer case ends "not final" with real processes. The three `StaleAttestationTest` cases and `PrivateForkTest` failed before and pass. |

The quota had also bounded the signatures that a holder could have verified. Without it, replacing entries would cost 50 us each on
the protocol thread, for ever. A signature is therefore verified only when a certificate needs it, and once.

My first private-fork fault passed on the old code. It sent three forks of 12,500 blocks to each holder, but a holder followed only a
part of the second and third. The fault now counts the attestations that it receives.

## What remains

A proposal that has left is not withdrawn. If signers lose their disks while validators are slow to vote, the block finalizes with
fewer copies. The leader could withhold the finalizing proposal, but a restarted holder attests only after a finality certificate
covers its challenge, so that would deadlock.

## Three real copies

In `validate_membership` the rule would reject stored genesis files and hand-overs. It was first only in the governance commands,
which a change signed with other tools bypassed. It is now a rule of version 2 blocks.

A hand-built genesis cannot be told from a stored one, whatever field a new format adds: its author would use the old format. But a
new chain starts only once its validators run `--initialize`, which a stored chain never repeats, so the check is there.

- At least one holder counts as faulty. Otherwise three holders would pass, and could never grow: a fourth needs four signers, and
  the holders that stay must satisfy the new policy.
- I first raised the signer count on every chain that gained a holder. `test_leader_is_replaced_under_load` then halted: adding a
  fifth holder and removing one left a development cluster with 4 signers of 4. A draft for a cluster directory now keeps the count.

## Removals

A review of `d4d2ef9`, by reading, found these ways to leave a final block with too few copies.

| Fault | Fix |
|---|---|
| A silent holder counted as having nothing, so its removal always passed. A client retries, so a restart of the archive, or 0.5 s without its heartbeat at one producer, was enough. | It may have every block. `allows_copy_loss` is the way out if blocks are really gone; its name has to be typed on every holder. |
| Only admission checked. A faulty producer skips it, and a holder can fail after it. | `ChangeGuard`: each holder drops the batch and attests no block that has it. |
| A replacement archive had no blocks yet, so it could be removed, which left three archives for good. | An archive counts as having every block. |
| With `retention_archive_count` 3, a new and empty archive counted as the third copy. | Three copies must exist in any case. |
| Pruning counts failure domains, but the guard counted holders, so all archives could move into one domain. | It counts domains. |
| The first pruning could run between the check and the hand-over, or finish after it, on the answers of removed archives. | Nothing is pruned while a change is executed but not final, nor on an earlier epoch's answers. No directed test. |

| Option against a faulty leader | Verdict |
|---|---|
| A rule of execution that keeps four archives and lets one leave at a time | Not built. Execution knows neither whether anything is pruned nor whether a new archive has restored, so four changes in a row still lose everything. |
| Signed readiness claims inside the change | Not built. A custody certificate already is such a list of signatures. |
| Holders withhold their attestations, as for a wrong timestamp | Chosen |

Holders judge by heartbeats, so they can disagree. An archive that claims its copies only to each leader could then halt the chain with a
signed change. A holder therefore gives way after f + 2 views with refusals at one final height. The price: if finality is stalled for
another reason for that long, a faulty leader gets the change through. The removed holder still has its files then.

Random schedules remove initial archives again. If a removal stays refused once blocks are pruned, the schedule cancels its nonce.
Every seed then counts three copies of each final block on the members' disks. Of 472 seeds with retention, 78 tried such a removal,
and 25 ended with a cancelled one. They are a weak test of the guard: 246 such seeds also pass with the old one, which six of the
directed tests in `holder_removal_test.cpp` catch.
