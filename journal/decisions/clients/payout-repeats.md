# Telling a new payment from a repeat

## Problem

The [payout log](payout-exactly-once.md) made kills and concurrent runs of one file exact. Edited files were recognized by a
sample of 8 rows from 8 batches, the shape of a reference and a window of 5 days. Ordinary edits paid twice with exit code 0:
`2027-01` saved as `Jan-27`, two merged files, a few rows run alone, a mistyped `--name` on a retry, and failed rows that had
been paid by hand. Each earlier fix had added one more guess.

## The rule

| A row may repeat a transfer if | Result |
|---|---|
| All three fields are equal | Misses every rewritten reference |
| Recipient and amount are equal, and the references "look alike" | The old guess. No list of formats is complete, and a long reference is a hash on the chain. |
| Recipient and amount are equal | Misses the corrected amount or recipient of a paid invoice |
| **Any two fields are equal** | Chosen. A second invoice for the same sum is refused too, and costs one option. |

A new `--name` skips the check, so a payroll is one short command whose time does not depend on the history. A retry compares
only with the transfers after its batch's entry; otherwise January would block each retry of February. That boundary is a height.

Three cases came up while writing the rule down.

- A file that differs only in an unread column such as `period` counted as paid. The key of an unnamed payout now covers those
  fields. The cost: an older payout of a file with extra columns is refused, and no longer reported as paid.
- Which rows `--skip-paid` omits depends on when it runs, so two runs could put one row at two nonces of one batch. Such an entry
  has a random digest; another run cancels its open nonces and appends its own.
- Excluding a payout's own transfers from the check paid the common rows of two concatenated versions again.

## Mistyped names

[`--after`](../../bugs/payouts/payout-other-name-pays-again.md) has replaced this rule.

2027-01-08. `--name payrol-2027-01` after `payroll-2027-01` paid the file again with exit code 0.

| Option | Verdict |
|---|---|
| Refuse equal rows under any new name | Every payroll would carry `--allow-repeats`, which then protects nothing |
| The same, within a day of the earlier payout | Catches every wrong name for a day. But the released manual says that a new name pays, so daily payouts, catch-up runs and every test of a payroll script would break. Not built. |
| Store names, and compare by edit distance | An entry has no free bytes, and stored entries have only hashes |
| **Hash each single edit of the new name, and look it up in the log** | Chosen. About 380 hashes for each character, no format change, and it covers stored logs. |

Consecutive payrolls also differ in one character, so a grown number is exempt. My first version exempted only a greater digit;
`2027-10` is a transposition of `2027-01`, and `2027-11-1` of `2027-1-11`. `jan` and `jun`, or `mar` and `may`, need no list of months,
because the payouts between them show that the rows recur. `jun` and `jul` have none between them, and are a special case.
A typing error that gives a later number is the very command that the next payroll would use, so no rule can refuse it.

## Two changed fields

One unchanged row already stops an unnamed file. Two paths remained, both reproduced.

- A corrected invoice, run alone, kept only its reference. A reference now matches alone if one row and one transfer have it.
  Counting replaces the old guess from its shape: `salary` is shared, and `INV-17` is not. The cost is that the second lone `refund` of a
  wallet is refused once. It is a fourth key of the same scan. For 15,000 rows against 100 million, `payout_history_benchmark` went from
  0.36-0.44 s to 0.47-0.54 s (CPU 2.2-2.6 s to 2.9-3.2 s; nine runs each, alternated in threes, load 18 to 45). The key has 32 bits,
  so about 340 false candidates cost a receipt each.
- `--skip-paid`, which the refusal suggests, skipped the unchanged rows and paid the edited one. The skipped rows identify the
  payout, so the transfers that the file lacks are now compared by recipient or amount alone.

A file whose rows all keep only their recipients is next month's payroll with new amounts, and gets no rule.

## Searching 100 million transfers

| Option | Assessment |
|---|---|
| The statement, or an index on the producers | Absence would be one producer's claim. Not built. |
| Receipts of all proven nonces on each run | 93,000 a second, so 18 minutes by extrapolation. It remains the cost of a lost cache. |
| RocksDB with three keys for each transfer | Logarithmic, but it needs an exclusive lock, and compactions in a command that runs for a second. Not built. |
| **Immutable segments of 12-byte fingerprints, scanned against a hash table of the file** | Chosen. Linear, but without locks or recovery. A hit is confirmed by a receipt, so a collision costs one look-up. |

`payout_history_benchmark`, with the segments in the page cache, on 32 cores with a load of 80 to 90. The first two ran alternately,
six times each, and the last three times.

| Scan of 100 million | 15,000 rows: CPU s | Wall s | 524,288 rows: CPU s | Wall s |
|---|---|---|---|---|
| Hash table alone | 3.1-3.4 | 1.2-1.6 | 9.7-10.8 | 2.6-5.0 |
| A blocked Bloom filter before it | 2.3-2.7 | 1.0-1.3 | 8.5-11.4 | 2.0-6.0 |
| The same, inlined | 2.1-2.2 | 1.0-1.1 | 8.6-9.9 | 3.4-4.4 |

I had expected about 10 ns for each fingerprint, and got 21. The filter gains nothing measurable for a large file, where it has
4 MiB. Sorted segments would be the next step if a history grows ten times larger.

## Equal concurrent commands

Eight `wallet open` commands with one key chose one nonce and, since Ed25519 is deterministic, signed the same bytes. Each took
the one receipt for its own. So did equal transfers with a reference, also when a producer reported an old nonce.

| Option | Assessment |
|---|---|
| Random nonces | Each leaves a gap in the account for ever |
| Random bits in the expiry height | A few bits at most, and they extend the validity |
| **Random bytes in the signature's `r`** | Chosen. No format changes. Signatures are not malleable, so a receipt with other bytes proves that this command's transaction did not execute. |

## Tests

`tests/cluster/test_payout_model.py` compares random edits, options, kills and separate payments with a count of what is owed. 30
sequences of 40 steps had no violation. They seldom end in `rows_failed`, so failed rows also have fixed tests.
