# Distributing tokens, and the wallets of a registrar

Nothing here was a question of speed, so the options were compared by argument only.

## Distribution

A revocation took effect only where someone had copied the registry.

| Option | Verdict |
|---|---|
| Tokens in the ledger | Rejected: validators would prove access control, and a halted chain could revoke nothing |
| Holders merge each other's files | Rejected: one lying holder could issue tokens at all others |
| Each node polls a URL | Rejected: it needs another server, and its own trust |
| **The operator signs each version, and nodes pass it on** | Chosen. A node's own file names the key, so no configuration changes. |

A sequence number alone is not enough. An operator who restores an old registry passes the nodes' number after a few changes, and revives revoked tokens. Each version therefore lists
all revocations, and a node refuses one that lacks any of its own.

Sealing is optional, because scripts that edit a copy of the registry without the key would otherwise fail.

## A registrar's wallets

Recording the registrar in each account would change the state format, and still miss existing wallets. Each node instead derives the set from the registrar's statement. A partial set would
make a subscription omit outcomes silently, so the node refuses until it is complete. It stores the set before each snapshot, since pruning follows snapshots.
A node that never had those blocks cannot derive it, and refuses; `--from-height` is the way out. Fetching the set from holders, or recording the registrar in a later state format, would close that gap.
