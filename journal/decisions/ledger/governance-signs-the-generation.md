# Governance signs the generation

## Problem

A change named its epoch and sequence, and a restore returns to earlier ones. So the signatures of [lost changes applied again](../../bugs/backup/lost-governance-changes-replay.md), as did those of a rehearsal.
Skipping sequence numbers would fix neither membership changes nor rehearsals. A generation's number comes from the clock, so it differs on every restored chain and copy.

## When the claim includes it

Version 0.3.0 has applied changes with the plain claim after a generation, and those blocks must replay.

| Option | Verdict |
|---|---|
| A flag in the generation's registry entry | The first design. Released clients hash the registry, so their reads would fail. |
| The block's rules version | A leader selects it, and the command cannot read it, so it could not tell what to sign |
| **The epoch's release is 0.4 or later, or payments are suspended** | Chosen. Both are in the state, and version 0.3.0 has executed neither. It also covers generations that 0.3.0 started. |

The second condition covers a backup of release 0.3 that only the programs of 0.4 run. The command refuses to resume payments there before the activation. With `--allow-payments`, or with the programs of 0.3,
lost changes can be replayed until the activation.

Generation 0 keeps the plain claim, so a chain that never had a loss needs no new tools.

## Checks before execution

`ChangeGuard` judges blocks that have not executed, so it does not know their generation. A change that signs one must therefore travel in a transaction of format 2, which names it. The guard verifies for that
number and for 0. A field in the delta was rejected, because released clients decode hand-overs.

Kept blocks execute before the start, under the old generation. The holders' reports mark those with governance changes, and the draft lists them.
