# Tools and a procedure carry what only lost blocks knew

## Problem

A restore loses rotations, freezes, revocations, captures and hand-overs. That [locked wallets](../../bugs/backup/lost-rotation-locks-wallet.md), [revived authority](../../bugs/backup/restore-revives-authority.md),
refunded captured reservations, and [made backups useless](../../bugs/backup/destroyed-keys-prevent-recovery.md).

## Argument

Take two histories that are equal up to the backup. In one a wallet is then frozen, and in the other it is not. The restored disks are equal, so no rule that reads only them can refuse the wallet's next payment in the first and
apply it in the second. The same holds for a revoked key and a capture. The difference must come from outside: from a signer who repeats the change, or from a receipt.

An [independent review](../../reviews/restores-and-full-disks.md) accepts that no rule can *reconstruct* a lost change. It does not follow that no fix exists: a rule may refuse the payment in both histories
until an authority confirms, as a generation already does for openings. That costs availability, needs a rules version, and is untried. Nor does the argument cover the replay of lost governance changes, which a generation could void.

## Options

The first three were rejected by reasoning; none was built or modelled.

| Option | Objection |
|---|---|
| Execute changes from their receipts | Whoever holds the receipts chooses the subset, such as a freeze without its later unfreeze. A rehearsal's receipts verify too. |
| Let the keys of a later hand-over sign the recovery | A rehearsal with the production keys has valid hand-overs too, to keys that nobody guards |
| A generation extends open reservations | It also extends those whose void was lost, and their resolver can then capture funds that the payer saw released. It can do so today too, until the original expiry, unless the void is repeated. |
| Keep retired keys, and repeat the changes before clients are admitted | Chosen. It needs no new rule, so it works for every released chain. It depends on the operator. |

Clients were locked out with a second token registry, until a [suspension of payments](../ledger/suspended-payments.md) replaced that.

## What remains

A reservation that expired during the restore refunded its payer, until [rules version 4](../../bugs/backup/lost-capture-expires.md).
