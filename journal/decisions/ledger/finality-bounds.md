# A block relies only on finality that its holders have synced

2027-01-10. Rules version 4. [The rules](../../../docs/internals/protocol.md#finality-bounds).

## Problem

Two bugs had one cause: a block acted on an earlier one that was not final. It [paid a wallet whose opening had no certificate](../../bugs/backup/restore-drops-first-credit.md), and it
[completed a key recovery whose request no proof could show](../../bugs/ledger/recovery-delay-elapses-unseen.md).

## Options

Two small breadth-first models, written before this change, rejected the first four.

| Option | Objection |
|---|---|
| Embed the finality proof in the block | A recovery keeps an abandoned opening, which then gets a valid certificate. A lying holder reports a child with that proof and a replayed payment. |
| Trust a finalized height in the block | One lying holder invents it |
| Require that `due_height` is certified | The tail becomes final at once, and the next block completes the recovery |
| A margin of one `lag_max_ms` | The unfinalized tail supplies a second one |
| Put the two values in the header | Every released client verifies headers |
| **Two descriptor fields that holders check before they store a block** | Chosen. A stored block is then evidence of a stored certificate. Clients see only the descriptor's hash. |

## What the design left open

| Question | Choice |
|---|---|
| Who waits for a certificate? | The leader uses its *finalized* state, whose certificate a release quorum has synced already. Only a holder outside that quorum waits, and only for a block that raises the count. |
| What does a client see of the skip? | Nothing. The skip is final only once the opening is, so the admitting producer admits the transaction again. A new refusal would have broken released clients. |
| Is a block with custody exempt from the wait? | No: its copy on a holder without the certificate would bring the warning back. Locked and kept blocks are, because their ancestors' commit needs their custody. |
| Can the active time be required never to fall? | No. A leader may move the timestamp back and forth by 10 s, and would gain that much each time. `paused_ms` never falls instead. |
| What if all clocks jump ahead and are corrected? | The active time would fall by the whole jump. So `paused_ms` may fall with a timestamp that falls by over a minute, which a leader cannot cause. |
| Which block is the released one? | I first took the holder's own. One that reached the leader but no release quorum then stopped attesting after 5 s, and `TwoLiarsDoNotConfirmAProducerThatMissedAHandover` lost its custody. The reports of f + 1 holders count too. |
| What is `lag_max_ms`? | A constant fits no chain with both 0.3 s and 60 s of finality. It follows from the genesis' proof profile. |
| Where is the margin added? | At the completion. A request of version 3 then gains it too, and the stored request keeps its format. |
| Where does a holder get the parent's descriptor after a snapshot? | From the block, on its disk or a peer's. The header has only its hash. If no holder has it, the active time restarts at 0, so the chain does not halt. |
| Does the block count go? | Its option does. The signed field and its default stay: with another default, a repeated `open-file` would conflict with its own idempotency keys, and a chain that still runs 0.3 needs the count. |

## Cost

A descriptor has 12 more bytes. A wallet's first credit takes two finalities if it is sent before the opening's receipt. A key recovery takes 10 s longer, plus all pauses.
`due_time_ms` of a proof becomes a lower bound, which released clients show as the date.

## What remains

- Each outage costs the owner up to `lag_max_ms`. A request that was pending before the activation does not regain an earlier outage.
- A recovery keeps a block that one lying holder reports, whatever its timestamp and active time are.
- A leader can pause for up to 2 s before it is replaced, which only lengthens delays.
- Blocks of earlier rules, copies that mix newer blocks with older certificates, and lying holders still cause `recipient_uncertain`. It now covers the first block that raises the count, whatever its transactions.
