# A generation suspends payments until governance resumes them

## Problem

The restored disks [cannot tell](../operations/state-of-lost-blocks.md) which freezes and revocations were lost. Until the operator repeated them, only a second token registry kept
clients out, and only if the operator installed it. A [review](../../reviews/restores-and-full-disks.md) found that a rule may refuse the payment in every history until an authority confirms.

## Rule

> Later: key changes, captures and voids [need governance's approval](approvals-during-a-suspension.md), with which every kind executes.

A start with `suspends_payments` skips transfers, issuances, redemptions, reservations, [unfreezes, new recovery wallets](../../bugs/backup/revoked-authority-acts-during-a-suspension.md), and the request and completion of a key recovery. A skip uses no nonce or id, so the same bytes pay later.
Everything that withdraws authority executes. So do captures, because their reservations expire. A registry change ends the suspension; a later generation does not.

The draft sets the flag if a loss is declared, or if witnesses are missing and the chain has halted. A recovery with witnesses has no generation, and a quorum that still votes knows every final block,
so neither suspends. Where the loss is only possible, governance can sign `--allow-payments`, which costs no availability.

## Model

`spec/suspension.pml` has one lost change of each kind, and an adversary that acts between the operator's steps. It was written before the rule was compiled, and is small: at most 12 states.

| Variant | Result |
|---|---|
| Revocations, then freezes and rotations, then the resumption | No withdrawn authority pays |
| No suspension | The frozen wallet pays |
| Governance does not [sign the generation](governance-signs-the-generation.md) | The lost grant, or a rehearsal's resumption, is replayed |
| An unfreeze executes during the suspension | The revoked authority undoes a freeze of the backup |
| No freeze after a failed rotation | A thief rotates the replaced key first, and pays after the resumption |

The last row is a limit of every ledger rule: the restored state authorizes one key, and the owner and the thief both have it. The suspension gives the compliance authority time to freeze that wallet, and does not
return it to its owner. Only a credential outside the ledger, the thief's token, separates them. So the second token registry is no longer a step of the procedure, and revoking such tokens is.
Captures are not modelled: a resolver can capture before a lost void or freeze is repeated. Refusing them would refund every reservation that expires meanwhile.

## Where the state is

| Option | Verdict |
|---|---|
| A field of the registry or of a generation's entry | Released clients hash the registry, so each of their reads would fail from the first recovery on |
| Reuse `suspends_openings`, and confirm by a second generation | It would suspend the released chains that have that flag, tie the confirmation to the highest wallet id, and void open transactions again |
| **The role `compliance_authority` of the id 2^32 - 1, which no account has** | Chosen. Released clients verify it, and the existing revocation ends it. A grant of it has the outcome `unknown_account`. |

For the same reason, the refusal is `awaiting_finality`, which released clients retry with a backoff. `diagnose` and `registry show` name the real cause.

## Cost

After a lossy recovery, payments wait for one more governance signature. A script that recovers and then pays needs that step or `--allow-payments`; the tests of other subjects now pass the option.
Execution has one more comparison for each transaction, which was not measured. Holders of release 0.3 cannot suspend.
