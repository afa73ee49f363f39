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
| **The owner names the payout, and each of its payments must take a row** | A wrong number among payouts with equal rows is not detectable. |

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
