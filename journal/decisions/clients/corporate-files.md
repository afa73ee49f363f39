# Corporate files: xlsx and ISO 20022

## Problem

An integration engineer's systems export workbooks and pain.001, and expect pain.002 and camt.053. Saving as CSV by hand was the only way in.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| XML | expat, streaming. It loads no entity unless asked, and takes an allocator, so one 16 MiB budget bounds long tags and tables of names together. | pugixml, which producers already link: a tree of a 230 MB message stays in memory. libxml2 with schema validation: the schemas cannot be shipped here, and a valid message can still name another debtor. Neither was measured. |
| xlsx | libzip and the same XML reader, behind the one table reader, so every rule of CSV applies | Converting to CSV text first: the number 1.234 in KWD could then be read with a decimal comma as 1,234, if a wrong total matched. Numeric amounts now have one reading. |
| Binary fractions | 15 significant digits, as the spreadsheet itself shows; refused where the currency's decimals lie beyond them | Rounding to the currency: it pays 33.33 for `=100/3` without telling. The shortest round trip: it refuses `=0.1+0.2`. |
| A refused pain.001 | No pain.002 | A group `RJCT`: an earlier run may have paid rows, and the sender's system would issue them again |
| `EndToEndId` in camt.053 | From `--payout-results` | The ledger has only a hash of each id |

## Checks

- 225 public pain.001 samples of versions 03 to 13, with their accounts and currency replaced: 62 were paid with the sum of their amounts, and 38 more were read but exceeded the test wallet. The others were refused for a stated cause:
  81 lack `CtrlSum` and were given no total, 29 have cheque instructions, and 15 are templates or no pain.001. Every pain.002, and camt.053 in both versions, passed `xmllint` with the published schemas.
- 102 workbooks of the calamine project, cell by cell against openpyxl: 89 were equal, 7 fail in openpyxl, and 3 were refused (a password, invalid XML, backslashes in part names).
  Of the 3 that differ, 2 have dates that openpyxl returns as numbers, and one has byte order marks in cells.
- **Wrong guess:** that a cell has either a value or an inline string. That corpus has a writer that stores both, and the first version joined them, so 5 would have read as 55.
- **Wrong guess:** that a number's stored value is its text. An independent test paid invoice 1042 twice: in the format `#,##0` it was `1042` in xlsx and `1,042` in the CSV export. Only amounts may now have a format or a fraction.
  The same test paid a message early, because `strptime` read `27-01-31` as the year 27.
- 300 s of libFuzzer on each reader, 160,000 inputs in all, found nothing.
- 70 variants of a workbook and a message, as people save them: none was misread.

## Cost

A dry run, which includes the look-up of every id, in CPU seconds on a loaded machine; one run each:

| Rows | CSV | xlsx | pain.001 |
|---|---|---|---|
| 1,000 | 0.03 | 0.05 | 0.06 |
| 1 million | 7.5, in 165 MiB | 11.5, in 246 MiB | 11.1, in 157 MiB |

expat takes 30% of either large run, which is most of the difference, and no other function takes over 5%.

Paying that pain.001 with its pain.002 took 26 s in 340 MiB. Its camt.053 has 895 MB, and took 14 s against 5.5 for CSV. Opening 1,000 wallets took 0.13 s, and a million 89 s in 348 MiB,
which includes a check of every public key before any is sent; that check runs on all cores.

The client modules became position-independent with this change, for the Python package. With `-fno-semantic-interposition`, `ledger_benchmark`'s pipeline of 1 million accounts takes 5.744 billion instructions instead of 5.738 (cachegrind).
