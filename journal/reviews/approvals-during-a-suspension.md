# Test and review of the approvals during a suspension

By a model tester who wrote none of the change. It covers the [approvals](../decisions/ledger/approvals-during-a-suspension.md), the hot key's releases, a rehearsal's start, the due time of a key recovery,
the history checker's episodes, and the [import from a replica](../bugs/consensus/surviving-validators-prevented-replica-import.md). All trials ran on real processes, with four holders.

## Found

- [The SDK could not read an account with an old recovery request](../bugs/sdk/account-read-needed-an-old-header.md). A regression, fixed.
- [A replaced key prevents the repeat of an import or of a key recovery](../bugs/backup/replaced-key-prevents-repeats.md). Both are open. The procedure named neither change, and now does.
- Not changed: `key rotate` times out with a single replica, as in 0.3.0. To approve a retried capture or void, `--retry-failed` needs the derived `--idempotency-key`.

## Held

| Trial | Result |
|---|---|
| 9 commands during a suspension, with 0, 1 and 2 of 2 approvals, on `legacy` and `ids` wallets | Each applied only with both. So did an overdue capture. The manual's example works. |
| 6 SDK calls without the approval, and with it at a replica: rotation, unfreeze, issue, redemption, deal, capture with a leg | The same |
| An approval for only the cosigner, or by a governance key that was replaced during the suspension | Refused |
| 3 approved drafts and a resumption, replayed after another restore from the same backup | `wrong_generation`, `change_stale` |
| That earlier restore's recovery; then a new one with a holder down | `recovery_outdated`; the holder joined later |
| 8 kills of the leader during an approved and an unapproved payment | 8 and 0 payments; the audit passed |
| A replaced key cancels all nonces | The owner rotates after `enable-ids` |
| A hot key voids, or releases one minor unit above its limit | `hot_key_limit_reached` |
| 2 restores of all holders with surviving validators and a replica, one across an epoch | No payment lost, no generation |

Not tried: a lying leader on real processes, the replica's offset after a restart, and a run of the history checker. Those changes were only read.

## The arguments that no fix exists

| Argument | Verdict |
|---|---|
| No rule on the restored state tells a repeat from a takeover, so an unrepeated change stays lost | Holds. The list of what a replaced key can still do lacked the two finds. |
| Too few placeholders | Holds, while a payment names only an id |
| [A hot key uses guessed idempotency keys](../bugs/ledger/hot-key-releases-reservations.md) | Holds, while all of a wallet's keys share one set of ids. The default key of a capture or void is not random: a hot key cancelled one, and the signers had to give `--idempotency-key`. |
| A hot key pays twice its limit | Holds only for an exact window. Its own table has two safe rules that fit the commitment, and rejects them for their cost. That is a trade-off, not a proof. |
| [A look-up asks to resubmit a void change](../bugs/testing/checker-excused-refusals-before-a-generation.md) | Holds by sender and nonce. With the operation it is possible, as the entry says. |

## Altered tests

| Test | Verdict |
|---|---|
| `lost_block_test.cpp`, `signer_test.cpp` | Stricter: exact outcomes replace four markers, and the unapproved forms must be skipped |
| `test_restore_procedure.py` | Stricter. It no longer completes a `key rotate` with a retired key, but `test_wallets.py` does. |
| `test_controls.py`, `test_stored_every_kind.py` | As strict: an absent offset satisfies neither |
| The reference model, random ledgers and the checker | Stricter. Both models list the unrestricted kinds independently of the ledger. |
| `suspension.pml`, `reservation.pml` | Stricter invariants. A comment in `configurations.txt` was outdated. |
| `SurvivingReplicaTest`, with surviving validators | It had to replace headers by the finalized height, but checks one holder instead of four, so it is slightly less strict. This review did not change it. |
