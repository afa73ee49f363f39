# Review of the arguments that some limits of restores have no fix

**By** a model developer who wrote none of these arguments. The verdicts come from reading the entries and the rules; no alternative was built or modelled.

## A replaced key cancels the repeat of a key recovery

[The argument](../bugs/backup/replaced-key-prevents-repeats.md#a-key-recovery) has two histories with equal disks and transactions. In A a lost block completed the recovery, and in B the owner still has the key and cancels in time.

**It holds while the promise of a key recovery does not trust governance.** That [promise](../../docs/reference/promises.md) is "only after its delay, and never after a cancellation", and assumes only stake, provers and holders.
Any rule that gives the wallet to the new key in A does so in B, unless it reads something else. Governance's word is the only other input, and governance can start a suspension at will, with `--declare-loss`.

| Attempt | Result |
|---|---|
| The cancellation needs the approval | It passes the test, and does not fix A. The delay starts again, so the replaced key cancels after the resumption, unless all payments stay suspended for the whole delay. In B the owner needs governance's consent to keep the wallet. |
| An approved completion needs no request or delay during a suspension | It fixes A, in one line. Governance and the recovery wallet can then take any recoverable wallet at once, and one misled approval does so in B. |
| The same, with the lost completion's receipt | A rehearsal with the production keys yields that receipt, because the owner cannot cancel there |
| A frozen wallet cannot cancel | The compliance authority and the recovery wallet can then take the wallet, also without a restore |

The entry overstates it as "no fix exists": the second attempt is one, at the price of that promise. The other approvals need the wallet's own key, so they give governance no such power.
The bug needs a key that was first lost, and then found by somebody else, and a freeze still protects the funds. So the rule stays.

## Other limits

| Limit | Verdict |
|---|---|
| [A wallet whose earlier signers destroyed their keys is locked](../decisions/operations/state-of-lost-blocks.md#argument) | Holds under the same condition. The restored state names only the destroyed keys, so a new one needs the word of governance, or a receipt, which a rehearsal yields too. |
| [A recovery needs the keys of its backup's epoch](../decisions/operations/state-of-lost-blocks.md#options) | **Does not hold as a proof.** The entry rejects one option, because a rehearsal has hand-overs too. But only the production governance can sign those, and a rehearsal that recovers signs another generation, so the draft could refuse them. Nobody tried that. |
| Nodes that all have an outdated token registry accept revoked tokens | The journal has no argument. The nodes cannot know of the revocation, but they could refuse all clients after a generation until `token publish`, as they refuse payments. Nobody tried that. |
| Until a [rollback of every disk](../decisions/consensus/generations.md#limits-that-remain) is declared, a lost cancellation of a key recovery stays lost | Holds: it is one of the reverted blocks, and the nodes cannot tell the rollback from a power loss |
| Until then, lost addresses get new owners | **Does not follow** from that argument, which needs only that transfers resume unaided. Openings could wait for a registrar after each restart of all nodes, or an address could bind its opening. Both cost more than the limit, and nobody tried them. |
| [Before the first generation, `next_cursor` names no block](../bugs/sdk/sdk-stream-cursor-after-cluster-restore.md) | Holds while `next_cursor` keeps the form that released clients parse: the request is the same text on both chains |
| [A wallet with an uncertified opening is retired](../decisions/consensus/lost-addresses.md#wallets-of-kept-blocks) | The copies cannot tell it from an abandoned fork, but the entry names a safe fix: a registrar confirms id and key. That needs a new kind and a change of the state commitment. It is a trade-off. |
| [A kept block that no holder has halts the chain](../decisions/consensus/generations.md#kept-blocks) | The journal has no argument. A timeout is unsafe: a holder that is only cut off looks the same, and its block may have been final. But f + 1 holders could fetch each block before the draft keeps it, as they import a replica's. Nobody tried that. |
| [A new C++ client takes a lost receipt, and the SDK's only URL replays an old block](../decisions/clients/current-chain-by-hash.md) | The entry claims no impossibility. Both are costs: a head query for each block's receipts, and up to 20 MB of headers. |
| [A lying producer ignores the nonce budget](../bugs/load/member-exceeds-budgets.md) | Holds only while the state root lacks the total. Holders could instead stop fetching the batches of a lane that exceeds its share, but a lying leader orders its own. |
