# Which hand-overs a node accepts

## Problem

A valid certificate does not show that a hand-over is on the current chain: [a copy of the cluster](../../bugs/consensus/rehearsal-handover-aborts-holders.md) has the same keys, and higher views.
[Ranks](lost-handovers.md) order a lost chain below the current one, but a copy above it.

## Rule

A hand-over that conflicts by hash with the final headers is rejected. Any other is a candidate in memory until the node's own chain has its block, or f + 1 holders have sent it. `spec/adoption.pml` checks that, and that each part is needed.

| Question | Choice | Alternative |
|---|---|---|
| How does a holder report a hash? | By its batch, which every peer of a later epoch sends anyway | A hash in `EpochStatus` would change the link that all releases share |
| Who counts, if all holders were replaced? | f + 1 holders of any epoch that the candidate leads to, by the key of their bootstrap handshake | Counting addresses lets one holder count twice. A read quorum may need the lagging holder itself. |
| How does one survivor's epoch reach a draft? | A node that has not been ready takes any hand-over once a survey has reached it | Reporting candidates changes the signed reports, and so the recovery file |
| Validators | They trust the peers that they dial, and nobody else: [two, or one with a link by hash](../../bugs/consensus/validator-follows-one-upstream.md) | f + 1 holders would have to serve each of thousands. Taking it from any peer fails in the model: a relay takes a subscriber's hand-over above its height, and all validators follow. |

## What failed

The first version counted only final headers as the node's own evidence. `RemovedMembersDeliverTheHandoverThatOnlyTheyHave` then halted: the remaining holders had the last block, but no certificate, and one holder had the hand-over.
Cached headers did not help, because a restarted holder has not computed that header. So a block on the holder's executed chain counts, by its ordering id.

Seed 36 of the random scenarios then halted: four of five holders were erased after a hand-over, and only one could report it. That had needed no operator before.
So a holder without any certificate also counts the connected holders that have none, and follows a survivor with which they are a release quorum.

The full test run then failed `ChainHaltsUntilOneCurrentDiskReturns`: three holders restored from before a hand-over never followed the one current disk. Requiring a `recovery draft` would have broken the documented procedure.
So a holder that has seen no running chain since its start, and no new final block while a candidate waited for 15 s, counts its connected holders in the same way.

A model tester broke that at once. With a third of the validators down, one restarted holder followed a copy's holder after 15 s, and all five aborted. The code had counted running peers as halted; the model had not, and so missed it.
No message says whether a peer has seen a running chain. So the rule now also requires that every connected validator and aggregator is in a later epoch, which is what halts a restored chain.
`RestartedHolderOfAHaltedChainDoesNotTakeTheHandoverOfOneHolder` failed without that condition. The model does not have this rule. If one validator stays in the old epoch, the holders need a `recovery draft`.

The transport's two new operations are in `BootstrapLink`, since only a transport that dials endpoints has them.

## What remains

The rank check and its refutation stay, because a replica or an empty validator that has stored a lost hand-over has no hash to compare while the current chain is in that epoch, and a surveyed node takes any hand-over. For that reason replicas also wait for a survey that names their chain.
The model finds the limits that follow from the rules: the upstream of a validator whose headers end before the fork, a survey of restarted nodes, more than f erased holders, and f + 1 holders of another chain. Any holder's key can sign a survey.
No node moves a conflicting chain aside by itself, except a replica or a validator that has signed nothing.
