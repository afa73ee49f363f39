# A rolled-back site forked the chain

**Found by** a model tester of the known issues. Sites A, B and C ran 3, 2 and 2 of seven holders and validators. C was down during a
payment, A and B lost power, and A returned from an ext4 snapshot, with C. One nonce got two receipts, and `audit` passed.

**Cause.** The mass-restart rule trusted any intact voting record after 400 ms. Holders did not sync finality certificates before a
receipt, so after a power loss even a reachable one might not have known of the block.

**Fix.** [Endorsements](../../../docs/internals/consensus.md#endorsements), modelled before they were coded:

1. A receipt waits until a release quorum, in two failure domains, has synced the certificate (`endorsement_no_sync` fails without it).
2. A restarted validator signs only a Join that enough holders have signed (`no_endorsement`). The Join covers its challenge, so
   the signatures are newer than its start.
3. It raises its locks to that Join's base. Otherwise it could vote in a later view with a lower base (`no_base_adoption`).
4. Until then it is no witness of a recovery.

| Rejected | Why |
|---|---|
| Wait for nearly all validators | A fifth of the home validators may be offline at any time, and validators have no failure domain |
| Wait for all holders | A power loss that destroys one machine would need governance |
| Allow for one failure domain only | The default labels are the index mod 4, whatever the host. Site A spanned three, and would still fork (`endorsement_no_minority`). |

**Tests.** `RollbackTest`, `JoinEndorsementTest`, `RestartTest.HoldersEndorseNoJoinBelowTheirCertificates`,
`test_rolled_back_site_waits_for_the_unreachable_one`, and a phase of every fifth random scenario. The tester's script no longer forks
for a site, for all validators, or for one validator beside two liars.

**Cost.**

- After a power loss of all nodes, and at the first launch, 6 of 7 or 13 of 16 holders must run; otherwise the chain waits for them or for a
  recovery. So the script's control, with intact disks and two of seven holders down, now halts too: it looks exactly like the rollback.
- A receipt waits for one more sync of two files at a release quorum. Slow disks thus delay the state behind finality, so readiness
  counts a block that waits only for that sync as reached; without that, `SlowDiskTest` had no ready producer. Reads still wait.
- `JoinRequest`, `ProducerStatus` and `ReleaseGrant` have one more field.

## What stays open

A rollback [across a hand-over](rollback-across-handover-fork.md), and one of a [final block without a receipt](unreleased-final-blocks.md), were fixed later.

**The rollback of every disk.** Take images of all disks at time t. In one history the power fails at t. In another the chain runs on, and
the images are restored later. Every node starts from the same bytes in both, and wall clocks cannot tell a long outage from the
second. So a rule that resumes unaided in the first resumes in the second, and reverts its blocks. Only state outside the images helps: a
`start_id_file` on another disk detects an image from before the validator's previous start. `endorsement_total_rollback` and
`test_rollback_of_every_disk_reverts_no_payment` show it.
