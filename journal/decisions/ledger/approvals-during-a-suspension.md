# During a suspension, governance approves what moves funds or control

## Problem

A [suspension](suspended-payments.md) had a list of kinds that "withdraw authority", and so execute. Each entry was wrong for some history: a rotation is the owner's or a [thief's](../../bugs/backup/replaced-key-takes-over-its-wallet.md),
a capture is a repeat or [revives a void](../../bugs/backup/capture-of-a-released-reservation.md), and an unfreeze is a revoked authority's or [one that a capture needs](../../bugs/backup/lost-capture-needs-a-lost-unfreeze.md).

## No rule on the restored state can decide

Take a backup in which a wallet has key K0, which two parties know. In history A a lost block rotated it to K1, and in history B to K2. The disks are equal, and both parties can sign a rotation with K0.
A rule that reads the disks and the transaction applies the rotation to K1 in both histories or in neither. The same holds for a lost capture against a lost void.
So the decision needs a signer who knows the lost blocks, and the only safe default is a refusal in both histories.

## Rule

While payments are suspended, a transaction that moves or releases funds, or changes who controls an existing account, executes only if the governance threshold is among the approvals for its sender.
It still needs the sender's own key, so governance gains no power over a wallet. An approval covers the operation, the nonce or id and the generation, so neither a thief nor a rehearsal can reuse it.

| Option | Verdict |
|---|---|
| Refuse those kinds until the resumption | The owner and the thief then race, and the thief can also pay |
| A second phase, in which keys may act | The same race, one phase later |
| Governance lists the wallets that may rotate | It binds no new key |
| A compliance authority approves | A lost block may have revoked it |
| Execute the lost receipts | [Rejected earlier](../operations/state-of-lost-blocks.md): their holder chooses the subset, and a rehearsal's receipts verify |
| **Governance keys as approvers** | Chosen. Approvals, their draft commands and the SDK's `approvers` exist, so no format or state changes. |

`spec/suspension.pml` and `spec/reservation.pml` were changed and run before the code. Both hold under the rule (5 and 315 states). Each fails if one of rotation, unfreeze, capture or void needs no approval, or if no unfreeze can execute.
A void looks harmless, but in `reservation_early_void` it prevents the repeat of a lost capture.

## Exempt kinds

The first version listed the kinds that need the approval, and [missed the changes of a mode](../../bugs/backup/replaced-key-prevents-repeats.md). The rule now lists the exempt ones, so a new kind needs the approval by default.

| Exempt | Reason |
|---|---|
| Membership and registry changes, and a start | Governance signs them |
| Openings and `salt_accounts` | They change no balance, key or mode of an existing account |
| `abort_attempt`, `cancel_id`, and a `cancel_nonces` of one nonce | They use one id or nonce, as any exempt kind does, and only prevent a payment. With an approval, more lost cancellations would stay lost, and then pay. |
| A freeze | It is reversible |
| `cancel_recovery` | It is the owner's only defence, and [must not depend on governance](../../reviews/limits-of-restores.md#a-replaced-key-cancels-the-repeat-of-a-key-recovery) |

## Cost

- Each lost key change, void and capture needs a signature of each governance signer, and nobody can repeat one alone before the resumption.
- A capture that becomes due during the suspension needs the approval too, or its reservation expires at the resumption, as after any halt.
- A transaction has at most 32 approvals, so a governance threshold above that can approve nothing.
- Outside a suspension, execution is unchanged.

## What remains

- A change that nobody repeats is lost once payments resume, by the argument above: `ChangeThatNobodyRepeatsOutlastsTheResumption` is expected to fail. A void needs its resolver's key, so a resolver that repeats none can capture until the expiry time, as it could have before its void.
- A replaced key can still use up single nonces and the idempotency keys that it guesses, and a revoked authority can freeze or open wallets until its revocation is repeated. None of these moves funds.
  It can also [prevent the repeat of a key recovery](../../bugs/backup/replaced-key-prevents-repeats.md), which can cost funds after the resumption.
- If governance states too low a `--highest-wallet-id`, a lost address gets a new owner. The disks of a history whose lost blocks opened n wallets equal those of one that opened n + 1, and a payment names only the id.
  So no check can refuse the bound n in the second and accept it in the first. The default already refuses: [no wallet is opened](../consensus/lost-addresses.md#the-highest-id) without a stated bound.
  `TooFewPlaceholdersGiveNoLostAddressToAnotherOwner` stays an expected failure. Placeholders for all remaining ids would end openings for ever, and a fixed margin only moves the bound.
