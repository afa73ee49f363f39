# A test of the fixes to payout files and clients

A model tester who wrote none of the change ran the programs as separate processes, beside those of 0.3.0.

| Tried | Result |
|---|---|
| 82 workbooks of openpyxl, each also saved by LibreOffice and compared with what it shows | No number format paid another value. [Illegible cells](../bugs/payouts/illegible-cells-paid.md) were paid. |
| 77 titles and column names | [Some units passed](../bugs/payouts/unit-in-numbers-and-column-names.md). Many harmless titles are refused, as decided. |
| 17,600 prefixes of ids | 226 count as months, against 12 before. That [broke messages](../bugs/payouts/message-id-refused-as-date.md) and [`add-ids`](../bugs/payouts/numbered-ids-refused-as-dates.md). [Two forms of dates](../bugs/payouts/twelve-hour-date-changed-id.md) passed. |
| 161 runs of 23 messages, seven at a time on one results file, with kills, pauses and retries | No row was paid twice, and no results file or pain.002 contradicted the balance |
| About 55 combinations of options, also of `payout`, `open-file` and `cluster up` | `--sheet`, `--encoding`, `--decimal-separator` and `--ignore-execution-date` are accepted with a file of another format, where they mean nothing. Left so, because one profile serves several formats. The options of `recovery` were only read. |
| A draft of 9 commands | [One could not be signed](../bugs/commands/entry-count-draft-refused.md) |
| Python: 15,599 exceptions from a signal handler, 6 threads on a stream or on 300 keys, 40 forks under load | Nothing was skipped or repeated, and each key was new exactly once |
| A webhook with 10 kills and 54 broken responses | All 3,000 events arrived, with stable bodies |

The remaining leads and the ignored options were [fixed later](payout-file-checks.md).

## The altered tests

| Test | Verdict |
|---|---|
| `workbook_test.cpp`: other messages, and a scientific format | As strict. Every refused case is still refused. |
| `ResultsNameTheRowsOfOneSender`, `text_targets.cpp`, `keys are compared as text` | Stricter |
| `test_arguments.py`: `--ignore-column ''`, `list_options` | As strict. The one exemption was the bug. |
| The exit code of `receipt verify` in four modules | As strict. Two of the three cases of `check_upgrade.py` passed from 0.2.1; the tester's timeout ended the third. |
| `test_python_package.py`, `test_webhooks.py`, `test_error_codes.py`, `iso_messages.py` | As strict |

`test_numbered_copy_has_no_formula_and_no_lost_value` fails on 0.3.0. The three tests of lost outcomes in `payout_plan_test.cpp` fail with their conditions disabled.
