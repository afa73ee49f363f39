# Matching old payments to keys

## Problem

The ledger does not check an import. A key that gets another obligation's payment is never paid, and a paid key that gets none pays again. Old payout rows had no
identity but their recipient, amount and reference, and a payroll has the same rows every month.

## Options for payout files

These were compared on cases, not measured.

| Option | Failure |
|---|---|
| Match rows with equal payments anywhere in the history | January's payments count for an interrupted February. |
| Recompute the old identity of the file: its name, or the hashes of its rows | It needs the name normalization and digests of three versions, about 400 deleted lines. An added id column changes the identity of an unnamed file, and 0.2.0 recorded a random digest after a skip. |
| Select the only payout that has paid rows of the file | If February was killed after its log entry, that payout is January. |
| **The owner names the payout, and each of its payments must take a row** | A wrong number among payouts with equal rows needs [a second statement](#what-no-import-can-know) to be detected. |

One further rule covers what the log lacks, such as `--skip-paid` of 0.2.0, a lost entry, or a file that two payouts shared: an unpaid row may equal only payments
that rows of the given files have. A first draft exempted every payment with a key, but 0.2.0 could count an SDK payment for a row, which would then have been paid again.
The second exempted the rows of all given files, and a test with 0.2.0 paid four rows twice: its `--skip-paid` also counted other files' payments. So the exemption now needs a log entry
that left as many rows open as the file has unpaid. Removing unpaid rows from the file hid that surplus, so the entry must also be of 0.2.1, which records its skips.

The log's format: an entry is a transfer to the id 2^32 - 1 with a nonce from 2^63. Its amount is the first row's nonce minus 2^63 + 2^32, then 24 bits of row count. Its reference is
8 bytes of identity, 6 of a digest of the batch, and 2 of the distance to the payout's first entry. A skip entry has only a count as its amount, and the first counted nonce, the digest of the
next batch and a leg index as its reference.

## Order of the steps

- `import_ids` follows the acceptance, not the matching. A recorded match is permanent, and the unmatched list is what makes an owner correct the sources.
- One `import_ids` is in flight at a time. With 64 at once, two runs with different files each won some of them in 5 of 15 tests, gave one payment two keys, and left the wallet `importing` for good.
- The matching also runs before `begin_import`. Otherwise a wallet with a missing block would stay `importing`, where neither old programs nor keys pay.
- The history ends at the block of `begin_import`. Nonces of format 2 keep working, so the digest of a later end would change with every payment.
- The three kinds are signed for the generation in which the history was read, not through `Payer`, which signs again in a new one. So `enable_ids` cannot follow a restore that lost an `import_ids`.
- Own transactions are complete by the proof of the used nonces. Cosigned ones have no such proof, and an exchange can leave the balance unchanged, so two producers' statements are joined.

## Keys that no source has

A store of 0.2.0 or 0.2.1 that replaced a lost one recognized old keys on the chain, by the hash of the key in the reference or by a 16-bit tag in the expiry height. Neither hash can be
inverted, so the import cannot derive those keys' ids, and a repeat paid again. The options were compared on cases, not measured.

| Option | Result |
|---|---|
| Refuse to accept such payments as unmatched | An owner without a key list could never finish. A derived reference looks like any hashed one. |
| The ledger refuses a transaction whose reference the import recorded | A second id read and more witness for every keyed payment, and a new rule for old data alone. It misses the tags, and the commands, which sign no derived reference. |
| Clients load all records at their start | Memory and start time grow with the history. |
| **The import records ids derived from the reference, and from the operation and tag; clients look them up** | No ledger change. One more query for each payment or batch, only for wallets that have such records. |

A marker id says that a wallet has records. Clients skip even that look-up for an account without a used nonce. The C++ `Payer` needs one account proof for this, once in its lifetime.
A tag matches 1 in 65,536 other keys with an equal request, so it causes a refusal, and never returns the old receipt. A status or cancellation has no operation, so it first found only a derived reference, and showed a paid key as unused.
The import now also records the tag of each applied payment by itself. A status with that tag is `ambiguous`, and a cancellation or abort is refused, because it would make every later status say "not paid".
With N unmatched payments, that affects 1 - exp(-N / 65,536) of the unused keys: 1.5% for 1,000. Payments do not use this id, since they would be refused at the same rate.
Failed transactions are recorded too, because their callers were told to pay under a new key.

## What no import can know

In each case, two histories leave the same blocks, stores and files, and need different results. A [review](../../reviews/import-and-draft-limits.md) has checked them.

- **Which file a payout ran.** January's and February's rows are equal, and their ids were added afterwards. In one history payout 1 ran January's file, and in the other February's. The log has at most a hash of a
  name that the owner chose, which the file lacks. With swapped numbers, the stored 0.2.1 cluster's unpaid February row counted as paid. The import now refuses a number whenever another payout fits the file, until the owner
  also states when the file ran. Asking for the old name instead needs three versions' normalization, and unnamed payouts have none.
- **Who used a reserved nonce of 0.1.0.** The store reserves nonce 5 for a transfer with the caller's reference. Either its worker sends that, or the worker dies and a second store sends an equal transfer with nonce 5.
  The bytes are equal, and 0.1.0 did not record its signature. The import refuses every such row until the owner states that no other program did so.
- **The key of a payment with neither a derived reference nor a tag.** The transaction is the same for every key. Refusing all equal requests would block each later period's payment for ever.

## Deals whose sender used a key

A `legacy` wallet can cosign for a sender that already pays with keys. The first import skipped such transactions, because `import_ids` names an original by its nonce, so it neither matched nor listed them,
and the wallet's own repeat paid again. They are now listed, and a key with their reference is cancelled. Naming them by id would return the receipt instead, but changes the format and every verifier.
