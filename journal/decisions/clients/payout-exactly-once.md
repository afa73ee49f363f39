# Paying each row of a file exactly once

## Problem

The ledger's only idempotency key is `(sender, nonce)`. A payout must therefore give each row the same nonce in every run:
after `kill -9`, after a power loss, from a second machine, and while another run or other payments use the wallet. It must
also recognize a file that was paid, and notice one that was edited after a run.

## Options

Only the last was built. The others failed on a scenario, before any measurement.

| Option | Why not |
|---|---|
| A local journal of nonces, synced before sending | A lost disk or a second machine pays the file again. Two machines share no lock. |
| Nonces derived from the file's hash, with no record at all | One round of finality, and no state. But each file leaves a range of used nonces for ever, an account holds 1,024, and cancelling the gaps destroys the nonces of future files. A daily payout would block its wallet within three years. |
| The lowest unused nonces, with the file's hash in each reference, found again through the statement | The absence of a row from a statement is one producer's claim, and a row in flight is in no statement. It also takes the reference from the user. |
| A new transaction kind for the record | Cleaner, but it changes the state transition, the prover, the SDK and the checker for the same effect. |
| **A log in the wallet's own nonces** | Chosen |

The log is a run of consecutive nonces from 2^63, and the rows take a second run, so all payouts together cost two ranges. Consuming a
nonce is a compare-and-swap whose loser gets a verified receipt of the winner. That gives mutual exclusion between machines with no
lease and no clock. Two runs of one file build the same entry and the same transfers, so they need not even exclude each other.

An entry is a transfer to the one id that cannot exist. A transfer to oneself would put its amount field, which holds the nonce
range, into the statement's turnover.

## What it costs

- **Two rounds of finality instead of one.** Rows sent before their entry is final could mix with those of a file that wins
  the entry's nonce. Where a receipt takes about a second, a file of any size takes about two.
- **Files of one wallet are paid one after another.** In return, only the last batch can be unfinished, and an interrupted payout
  cannot go unnoticed.
- **Reading the log takes one look-up for each earlier payout.** A dry run on a wallet with 200 payouts took 0.60, 0.88 and 2.22 s
  without the cache and 0.11 to 0.12 s with it, on a machine with a load of 70 on 32 cores.

## One mechanism for conflicts, retries and edits

All three append a batch for "the rows that equal no applied transfer of the payout's earlier batches". Those batches are
complete, so every machine computes the same rows, and nothing but the count needs to be recorded. An amendment first cancels the open
nonces, because rows of the killed run may still be in flight. A cancelled row is never retried automatically: otherwise a live run
would undo an operator's cancellation or another machine's amendment.

This matching holds the paid transfers in memory, 48 bytes each. A first run and a plain rerun do not need it.

## Edited files

This design still paid twice, and [an exact comparison](payout-repeats.md) replaced it.

An unfinished last batch catches an edit after a partial run. It misses a likely case: a run of 15,000 rows is killed after it has
sent them all, the ledger finishes them, and the operator, who saw a failure, edits the file. A closing entry would tell that apart,
but costs a third round, and still misses a row that is appended to a paid file. So a new unnamed file is compared with a sample of
recent batches, and refused if it shares half of one. The refusal can be wrong, and then costs one option. `--name` makes it exact.

Wrong guesses on the way:

- Hashing the parsed rows was supposed to make every re-saved file recognizable. The [CSV variants](payout-csv.md) showed that
  spreadsheets also rewrite references: `00123` becomes `123`, and dates change their format.
- The first fix let any numeric reference match. The kill test then had a file of 2,000 rows refused for sharing one recipient and
  amount with a payout of one row. Requiring the same row count was not enough either: a file with new invoice numbers was refused.
  Now the two references must consist of the same numbers.
- A run that stopped early first reported the rows that it had not reached as `unpaid`. An earlier run may have paid them, so they are `unknown`.

### What a second reader found

Each of these was first a failing cluster test.

| Scenario | Result before | Now |
|---|---|---|
| A named payout, 8 other payouts, and the first file without its name | Paid twice | The hash of the rows is in every entry, so the whole log is searched for it |
| An abandoned batch whose paid rows lie between the 8 sampled nonces, and an edited file | Those rows paid twice | A batch without a paid sample is read in full |
| `--name february --amend` before February has an entry | It amended January, and skipped every unchanged salary with exit code 0 | A name matches only that name |
| Rows are cancelled, and the file is sorted and run again | The cancelled rows were paid | They need `--retry-failed`, as in the original order |

Next month's payroll with one new employee was also refused as an edit. By content, it is the same as this month's file with a
forgotten row appended, so only time or the references can tell them apart. The file's name cannot: `payroll-2.csv` is either.

| Option | Cost |
|---|---|
| Always refuse | Every recurring payroll needs `--name` |
| Forget batches after some days | A list of invoices that grows by a row pays all old invoices again |
| **Forget only rows without a digit in the reference, after 5 days** | An edit of such a file on the sixth day is paid in full. A payroll whose references are employee numbers still needs `--name`. |

## Throughput and memory

Rows are spooled to an unlinked temporary file, so what is paid is what was validated. The window of rows in flight is the number that
became final in the last 2 s, between 16,384 and 262,144: a fixed large window would time out on a slow cluster.
[docs/payouts.md](../../../docs/use/payouts.md#performance) has the figures.

| Change, on a million rows | Before | After |
|---|---|---|
| Signing 512 rows at a time with SIMD: CPU for each row | 23-28 µs | 10-11 µs |
| Bulk look-ups instead of one query for each nonce: dry run of a paid file | 30.2 s | 7.6 s |

Two later changes shorten a small payout. Signing the rows while the entry is in flight, with one request for the expiry height
instead of two, took 15,000 rows on two cores from 0.42-0.55 s to 0.42-0.50 s in five alternating runs. Decompressing the voting
keys in parallel took the start of a command with 4,000 validators from 148-173 ms to 62-81 ms. Sending the rows once the entry is
only executed would save most of a round, but a dropped block would then leave paid rows that no entry records.

The table's two series ran at different machine loads and also differ by other changes on the main branch. The log timings above predate the bulk look-ups.

## Tests

`tests/cluster/test_payout_faults.py` pauses the provers to kill runs at exact points, and also kills them at random ones, deleting the cache each
time; a run with 240 random kills paid every row once. No local file takes part in safety, so a client's power loss is the same as a kill. The payout uses the blocking `Client`, and so does not
run in the simulator; the client core below it does.
