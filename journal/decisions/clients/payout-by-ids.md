# Payouts by ids and control values

**Problem.** Up to 0.2.1 a row had no identity. `payout` kept a log in the sender's nonces, and guessed from recipients, amounts, references and
names whether a row repeated a payment. Its reader guessed from word lists whether a title stated a unit, a row was a total, or a comma had split an
amount. Every fix moved the boundary between two indistinguishable cases: 14 known issues about double, wrong or refused payments were open, and model testers
found five more on real processes.

**Decision.** A row's id is an idempotency key, and the ledger pays it once. The command declares the currency, the count and the total. Any column that is not
read must be ignored by name. The log, three caches, names, similarity checks and vocabularies are deleted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to read the results file | After the look-ups | Before them: a second copy that starts beside the first reads no results, then finds the first one's rows paid, and asks for `--resume`. A run writes its results before it sends, so the later read has every paid row. |
| When to read the balance | Before the look-ups | After them: a concurrent copy's payments would be missing from the balance but still count as due. |
| Does a dry run or a refused run write results? | No | Its results would list January's ids, and February's second try would pass as paid. |
| Which attempt a correction replaces | The one in the results file | The ledger's last: a stale copy of the file would undo a correction that had failed too. |
| A row that was removed | `--cancel-missing` consumes its id | Dropping it: a suspended run or a signed transaction could still pay it. |
| The sender | A column of the results | Without it, the same command with another `--from` pays everything again, since ids belong to a wallet. |
| A restore during a run | Fail, with every row `unknown` | Paying the lost rows again at once is as safe, but the restore may also have lost the funding, a cancellation or a key rotation. |
| Several delimiters that give a header | Refuse | Comparing their payments needs a pass for each, which a pipe does not allow. Only two concatenated tables have two headers. |
| Both decimal conventions | One pass tallies both; a second converts only if the comma wins | Choosing for each amount accepted `12.50` beside `12,50`, and needed an option for `1,250`. |
| Text that is not UTF-8 | `--encoding`, needed only if such text is read | Assuming Windows-1252 would sign a wrong reference for a Cyrillic file. |
| Extra columns of legs and balance files | Refused | `--ignore-column` without a total reads the unquoted `1,250` as 1. |
| Titles of legs and balance files | Refused, because no control value would expose a unit | Word lists were the largest source of both wrong refusals and misses. Ignoring titles without another ISO code was built first, and paid a leg under `Amounts in cents` a hundredfold. |

**Wrong guesses.** libcsv's lenient mode, which is needed for a title such as `Payroll "A"`, also disables its check of an unterminated last field; a truncated
file was accepted until the parser switched to strict mode for the last call. The check for line breaks in files without control values first ran on trimmed fields, so a
pair of ditto marks passed it. Unit tests found both.

The look-up was expected to be free under a query quota. It counted once for each id, so a new file of 15,000 rows failed at 20 queries a second, which 0.2.1 met.
It now counts once for each run of ids in a slot, or for each receipt if that is more. Random ids still count once each.

**Speed.** One million rows with consecutive ids, on 32 cores that other jobs kept at a load average of 23 to 77, so the runs differ by more than the changes do.

| Change | Measured |
|---|---|
| First version, 32 chunks of 4,096 rows in flight | 11.8 and 13.2 s, 403 to 409 MiB; a dry run 2.3 s |
| 24 instead of 8 concurrent look-ups | A dry run 2.1 to 2.3 s: no gain, since the client's thread and one producer hashed the slot of every id |
| Hashing a slot once for consecutive ids, and rewriting only changed chunks | A dry run 1.45 s at load 23, and 1.8 s at load 55, where 0.2.1 takes 0.96 s |
| 48 instead of 24 chunks in flight | 15.8, 17.1 and 16.8 s in 560 MiB, against 15.8, 16.7 and 15.7 s in 325 MiB; not taken |
| Sorting the index by words instead of bytes | Reading took 1.4 to 1.6 s instead of 0.9 s; not taken |
| Alternating with 0.2.1, before the slot change | 11.8, 12.4 and 13.4 s, against 10.6, 10.3 and 10.8 s |
| The same, after it | 14.2, 10.0 and 11.8 s in 325 MiB, against 10.6, 12.4 and 8.5 s in 195 MiB |

The remaining cost over 0.2.1 is the look-up, about 0.7 s a million rows, and the first write of the results. Starting the look-up while the file is read would hide
most of it, but an invalid file would then spend the token's quota, and wait for it, before its errors are reported.
