# Execution rules, version 3

2027-01-09. The ledger deduplicated only dense nonces, so three clients imitated idempotency keys with claims, scans and guesses, and the list of
known double payments grew with each fix. Version 3 moves the key into the state: [the rules](../../../docs/internals/ledger.md#attempts). These are the choices
that the design left open.

## Activation

As for [version 2](rules-version-2.md): the descriptor names the version, and holders attest an older one only as a stored tail. The witness has a new
field, so the members' protocol rose to 6. The clients' protocol and the proof's `program_version` did not change.

Headers do not bind the version, so the rules must hold for any sequence. Checking modes only from version 3 on would have let one block of version 2
pay in format 1 from a wallet that has already imported its keys. Modes therefore bind format 1 in every version; stored blocks have only legacy wallets.

The published vectors of version 2 are still generated from a block of version 2, and not one byte of them changed.

## Undo without a log

The store reverts a transaction from its bytes and its outcome. Two new kinds did not fit.

| Case | Option | Verdict |
|---|---|---|
| `import_ids` names a used id | Ignore that id | The inverse would need a bitmap, and the index would credit the id to the wrong transaction |
| | A failed outcome | Uses up a reserved id, and needs an outcome name that means nothing to a payer |
| | **Skip the whole transaction** | Chosen. `cancel_nonces` does the same, and the importer looks its ids up first anyway. |
| `enable_ids` follows `legacy` or `importing` | An undo record | A second log, in the executor and in the committer |
| | **Read the state of the id of `begin_import`** | Chosen. It is in the same entry, and is used exactly if the wallet was importing. |

## Sections

Section 0 has no table of its own: the id store already has each account's current and finalized root. The tree keeps a bit for each account and the hash of
the sections of those that have any, because its worker threads must not call the store. A snapshot's accounts carry no root, so the executor still hashes
no trie.

## What an id proof shows

The design had only the paths of the last used attempt and its successor. A verifier then has to find that attempt, by hashing up to 65,536 slots for each of
1,024 ids. The proof lists the statuses instead, and the verifier checks two slots for each. A successor is needed only after a failure.

An account without a section has its base hash as its leaf, so a producer could present any leaf as a base hash and deny every payment. Such a proof must
contain the account. It shows the balance of a wallet that has never used an id; hiding that would have changed every existing leaf.

## Entry count

| Option | Verdict |
|---|---|
| Count only sent and applied transactions | Needs no write to a failure's cosigners, but clients would have two definitions of an entry |
| **Count exactly the entries of the statement** | Chosen. The counts have their own sparse table, so a failure still versions only its sender. |
| Carry the number beside its section's hash | Two values that every verifier must compare |
| **Carry the number, and refuse the hash** | Chosen. With the hash alone, a witness could keep the count from rising. |

The enabling transaction is entry 1, so 0 means no count, and the inverse needs no flag.

## Cost

`ledger_benchmark`, 1 million accounts, blocks of 7,500, CPU time for each transfer. Version 0.2.1 and this one ran alternately three times, at a load
average of about 50 on 32 cores, with ids in memory. Every wallet uses the row's form.

| Transfers | Execute | Commit | Finalize, both threads | Witness bytes | Account proof |
|---|---|---|---|---|---|
| 0.2.1 | 123-136 ns | 0.56-0.66 µs | 45-52 ns | | 171-196 µs |
| Format 1 | 160-178 ns | 0.65-0.69 µs | 50-52 ns | 572-596 | 227-239 µs |
| Format 2 with nonces | 145-167 ns | 0.60-0.66 µs | 46-52 ns | 587-589 | 197-228 µs |
| Consecutive ids | 1.2 µs | 3.8-4.2 µs | 1.5-1.6 µs | 699-709 | 702-742 µs |
| Random ids | 2.9-3.4 µs | 11.5-11.9 µs | 3.2-3.6 µs | 980-991 | 826-1,099 µs |

So a nonce transfer's execution costs about 35 ns more. The guess is the larger `Transaction`, whose new fields are on another cache line; that was not isolated.

The first version took 160 to 219 ns, and three of four runs over 200. The suspects were the new checks, but a profile showed `std::visit`: libstdc++ inlines a
switch for at most 11 alternatives, exactly as many as there were. Testing for a transfer before the visit gave 147 to 175 ns by itself.

Ids are far from the nonces' cost, and nothing was tuned. The committer hashes the tries one account after another, on one thread.
