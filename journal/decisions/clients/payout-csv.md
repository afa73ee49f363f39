# Reading payout files

## Problem

A payout file comes from a spreadsheet, in whichever locale its author has. A misread amount is paid and cannot be undone,
so a refusal is always better than a guess. The existing reader (traces, opening balances) took only commas and an exact
header.

## Library

libcsv stays: Debian ships it, it is a push parser and so streams, and the project used it already. It splits fields and
nothing else. Three things had to be set or added around it.

- It treats a tab as white space by default, so a tab-separated file needs its own space function.
- Its buffer grows by a constant, 128 bytes by default. The reader sets 64 KiB and refuses a row above 1 MiB.
- It does not count lines. The old reader fed it one LF-terminated line at a time, which would report line 1 for every error in a
  file with CR endings. `CSV_REPALL_NL` reports each terminator instead, and line breaks inside quotes are counted per field.

The delimiter is not guessed from character counts, which decimal commas defeat. Each of `, ; tab |` is tried until a record
has all required column names, and that also finds the header below title rows.

## Decisions

| Case | Options | Choice and reason |
|---|---|---|
| `1,234` in USD | Take it as 1,234.00, since three decimals are impossible | Refused. `1.234` is also the usual excess-decimals mistake, and the same reasoning would pay it 1,000 times over. |
| `1,234` beside `5,678.90` | Infer the thousands separator from other rows | Refused without `--decimal-separator`. Inference is used only toward the smaller reading. |
| `1.234` in KWD | Always refuse | Accepted if other amounts show that the point is the decimal separator, and none shows the comma. Otherwise the plain form of most amounts would need an option. |
| Rows that omit the last empty field | Accept | Accepted, except with commas. Under `recipient,amount,reference`, an unquoted `5,12,50` looks like a complete row, and only its neighbours' field count shows the fault. |
| Rows above the header | Skip all | A row with two numbers is refused: skipping a payment is a misread too. |
| `12.5000` in USD | Accept, since no value is lost | Refused, so that there is one rule. |
| Legacy code pages | Detect and convert | A reference that is not UTF-8 is refused. A wrong guess would change the hash by which a paid file is recognized. |

## Variants

A generator of spreadsheet variants wrote 112 forms of two samples, which ran through `payout --dry-run --results`. None was
misread, and none crashed. 58 gave the same rows, 6 differed only in the text of a date in the reference, and 48 were refused.
Most of those had a damaged cell; the others had scientific notation, a lone thousands separator, or separators inside wallet ids.

Two findings led to changes. Ids written as `2.0`, as data frames do, were refused and are now read. The six date variants showed
that saving a file can change its references, and with them its hash: a paid file would have been paid again. See
[payout-exactly-once.md](payout-exactly-once.md).

## Speed

Validation precedes the first payment, and the results follow the last, so both add to the run time. At 150,000 rows a second, a
million rows take 6.7 s. Dry runs of such a file, on a machine with a load of 25 to 35 on 32 cores:

| | Without `--results` | With |
|---|---|---|
| One thread | 1.44 s | 2.13 s |
| Chunks of 4,096 rows converted, decoded and formatted on up to 8 threads; a fast path for fields without white space | 0.44 s | 0.56-0.64 s |

The profile was flat, with `memchr` on top at 16%, so no single function was worth tuning. The fast path was not timed alone.

## Results for spreadsheets

A field that starts with `=`, `+`, `-`, `@` or a control character gets an apostrophe, as OWASP's ASVS requirement 1.2.10 prescribes.
So does one after a semicolon, tab or line break inside a field, where a locale with another delimiter would start a cell. Nonces have 19
digits, of which a spreadsheet keeps 15. `="..."` would display better than an apostrophe, but is itself a formula.

## Columns

Ignoring unknown columns paid `150000,JPY` under `Currency Code` in dollars.

| Case | Choice and reason |
|---|---|
| Unknown columns | Not refused, since most files have names and notes. A column is a currency by its name, or if it has only ISO 4217 codes. |
| `account number`, `employee id` | No alias of the recipient: a bank's number could be a valid wallet id |
| `note`, `description` | No alias of the reference, which the recipient sees |
| `7,1,250.00` under three names | The field count is right, so the amount and the next field are joined and parsed. Bare digits pass if another row shows that the column holds integers. |
| Two ditto marks | Valid CSV that quotes a row. Refused if a field with a line break has a row's worth of delimiters, and starts with one or has several numbers. |

Afterwards, 118 variants of two samples had no misread and no crash: 78 gave the same rows, 8 differed only in the reference that
the variant had changed, and 32 were refused.
