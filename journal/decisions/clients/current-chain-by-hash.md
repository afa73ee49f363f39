# Only header hashes show that a block is current

**Problem.** Both clients inferred from views and `lock_height` whether a restore had lost a block. The nodes do not keep those inferences true: model testers found five ways
in which a current block looked lost, or a lost one current. An enumeration of restores, rollbacks and rehearsals also found a lost block that passed below the lock of a second restore.

**Decision.** A block is current if it is an ancestor of a *fresh head*: a block with a read certificate for the client's challenge, one that two producers name alike, or one with a transaction that
the call has just signed. Evidence is `parent_hash` links, or the same hash from two producers that have passed a read barrier. No view makes a block lost, and the SDK stops only for a fresh head.

| Question | Options | Choice |
|---|---|---|
| Two producers name different heads | The later view, as before; the higher one if it descends from the lower; a read certificate | The certificate. A lost block descends from the head too, right after a rollback. It costs one request when the heights differ. |
| A proof above the head | Accept a descendant; fetch the head again | Fetch it again, for the same reason. Concurrent calls share that query. |
| A node that missed a restore serves lost headers, since those need no barrier | Trust any two producers; ask each for its registry first | Ask first, unless it answered the last head query |
| One producer, and an old block | Link by up to 65,536 headers always; only for a void certificate | The first would make each new worker with one URL download about 20 MB to repeat yesterday's key. A certificate that no generation voids is linked by at most 128 headers, or 15 for the previous head, and otherwise accepted. With several URLs that needs every other one to have failed, and is not cached. |
| A block that nobody confirms | Wait until the call's deadline; give the check its own | Its own, of two `attemptTimeoutMs` without progress. Otherwise a replayed receipt keeps the call from the next producer. |
| Page cursors | The hash of the position's block; `known_block` of the head | `known_block`. The block before a position that an empty page reached has no known hash. A refusal fetches the head, which either stops the client or renews the cursor's generation. |
| `lock_header_hash` as a known hash | Use it; do not | Not used. Governance signs it, and a recovery that was drafted elsewhere names another chain's header. |

**The C++ client goes less far.** It needs hashes for every certificate that precedes the last generation, whatever the lock, and for no other. Its verifier also serves submissions at full load, and cannot tell
a new signature from a replayed one, so the whole rule would put a head query before every block's receipts. That was not tried. So a lying producer could still give a new C++ client a receipt that an *undeclared* rollback lost,
until [a later fix](../../bugs/sdk/old-lost-receipt-replayed.md) narrowed that in both clients.

**Cost.** In the SDK, each run of old blocks takes a header query at two producers, or a link at one, and those count against a token's quota. A read whose proof is above the head takes a second head query.
A chain that is lower than the client's head without a new generation stops it after `attemptTimeoutMs`, where a later view used to stop it at once. No format or protocol changed.

**What went wrong.** The first version called a block whose header every URL had pruned merely unknown. A producer that replayed it then counted as unavailable, not as exposed, and a status that needed
a second answer waited until its timeout. A producer reads each proof from its headers, so that refusal now exposes it.

It also linked by up to 1,024 headers in one request. Any request for over 16 costs 100 queries, so an exchange under a quota of one query a second timed out. Short runs are now read in pages of 16, and the limit is lower.

A wallet's first payment then needed header queries on a busy chain, only to learn the account's currency and mode. That state is returned to nobody, and the ledger checks both, so above the head
it rests on a certificate that is not void. The next read fetches a new head, so that no id proof precedes the import that the mode showed.
