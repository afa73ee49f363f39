# Hand-overs of a lost chain

## Problem

A chain that a recovery has given up keeps its valid hand-overs, and every node pushed its hand-overs to each peer of an earlier epoch.

1. After a second restore, the holders took one from a replica that had missed the first. The current chain, on another replica, then conflicted with theirs, and the recovery was refused.
2. A validator or replica that had one heard nobody of the current chain, and stayed apart until its data directory was emptied.

## Options for the first

Only the last was built.

| Option | Objection |
|---|---|
| A replica's later certificate makes a holder drop the hand-over | Validators and provers have it by then, and would return it, so each node must store the certificate and pass it on. If an operator has gone back to the earlier chain on purpose, one stale replica and one erased holder would then make every prover refuse a true hand-over. |
| A starting holder waits some seconds for replicas | A race, and it delays every start |
| **A replica gives a restored holder only the hand-over that a survey has named** | Chosen. It is the rule for its blocks: no holder selects a chain. |

A replica of a later epoch now reports the certificate that ends the holder's epoch. A recovery raises the view, so that certificate's rank orders the lost chain against the current one. Each
survey moves the holders by one epoch, because two chains can share a hand-over and differ in the next.

The replica still pushes to a holder that has released a block, and on a bootstrap link if its chain has another release or has replaced a release quorum of those holders. It cannot dial them then, and
would otherwise be overlooked.

## The second

A holder that rejects a hand-over because of a later certificate sends that certificate back. It does so only once its chain has finalized a block in this process: a restored
holder may have the lost chain itself, and must not make the only copy of the current one withdraw before the survey. The receiver stores and forwards nothing, and does what it does at any other conflict.

## What remains

- A surviving validator, prover or holder of a lost chain still pushes its hand-overs to restored or erased holders.
- Once both chains have ended the same epoch, no hand-over passes between them, so none is refuted.
- An upstream that lies can give a node that catches up the certificates of a lost chain. A holder, or a validator with a used record, then aborts at the conflict.
