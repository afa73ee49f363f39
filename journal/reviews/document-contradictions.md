# Contradictions between the documents, and limits of the promises

A model reviewer listed where two documents disagreed, and where a promise has a condition that the project's goals do not name.

## Contradictions

| Statement | Resolution |
|---|---|
| Permanently refused bytes never execute | [Now true](../bugs/api/refused-key-could-execute.md) of unusable keys too |
| One clock moves a date by 30 s at most, but the checks allowed 60 s | The simulator and the history checker allow 30 s |
| The schema has all status codes, and `client` endpoints need a token | It lists `pruned` for headers, and the two public endpoints. A client needs hand-overs to verify anything, and neither has payment data. |
| A restored copy never uses the mass-restart rule | It says "detected". The other copies equal an intact disk in every byte and attribute that a process can read, and endorsements cover them. |
| Only dates depend on wall clocks | It names the view floor too. Lost voting records leave no other bound on the views that they had signed. |
| Finality stops only while a third of the stake is offline | The validators' guide now speaks of offline validators alone |
| Each signed transfer gets an outcome | The README uses the promise's words. An outcome for invalid bytes would let anyone consume a nonce. |
| What a scoped token learns | The list has the legs, which a wallet must see to verify its receipt, and the registry, which it needs to read an amount |
| Validators always bound their disk | The page names the setting that turns it off |
| What a statement lists | It names freezes, cosigned transactions and registrar changes |
| With four failure domains, one can fail | The guide adds that the others must form a quorum, so five holders need five domains |
| A cosigner looks up the sender's nonce | It reads its own outcome stream, for which its token suffices |
| Restored stores, edited files and mistyped names never pay again | The clients were fixed. The README's known issues list the cases that remain. |
| An upgrade pays no payout again, but recognizing one can need `--ignore-column` | The option remains an upgrade step from 0.1.0, in the changelog |
| Other senders take the lowest unused nonce | The sentence was false of the SDK, and is gone |
| HTTP runs on the protocol thread | Its handlers do, and its I/O does not |

## Conditions

| Condition | Why it stays |
|---|---|
| Three copies need honest signers | No message proves that its sender keeps data. A production membership adds a signer for each possible liar. |
| Copies can fall below three later | Disks can fail faster than they are restored, and an operator can choose fewer copies explicitly |
| Agreement needs under a third of faulty stake, and a durable `fsync` | No asynchronous protocol tolerates more, and a vote that is forgotten can be contradicted |
| A recovery or restore can lose blocks that nobody reports | No survivor can tell such a block from one that never existed. Without governance's signature, the chain halts instead. |
| An undetected rollback makes a validator faulty | It cannot be seen from the disk. Holders' endorsements protect receipts. |
| Retired keys must stay secret, or clients pin a checkpoint | With the genesis alone, two histories signed by the same keys look equally valid |
| Proving keys must stay secret | The proof is a stand-in |
| Governance is trusted | Somebody must be able to change the members |
| Totals change by issuance and redemption | The supply is proven, and the sum of the balances always equals it |
| Validators keep recent headers only | Their disk must be bounded. `header_retention_count = 0` keeps all. |
| A validator "cut off from over two-thirds" does not finalize | The wording was too weak. It now covers every validator that cannot reach over two-thirds. |
| Validators get no transactions only from honest upstreams | A receiver cannot control what is sent to it; it closes the link |
| Peak figures use emulated links and a stand-in proof | They are measurements on one machine, and are labelled so |
| Overload is refused instead of being queued | A refusal is retryable and loses nothing. `queue_delay_max_ms` allows a deep tail. |
| Progress needs quorums of holders, and a prover | With fewer, a read could miss a receipt |
| The producers' link budget needs relays | Without them, producers must send each proposal to every validator themselves |
