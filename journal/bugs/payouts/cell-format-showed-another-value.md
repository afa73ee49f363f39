# A cell's format showed another text, scale or currency than was paid

**Found by** a model tester of payout files, and another who followed up its leads.

**How it showed.** Two signers saw wallet 11, and wallet 66 was paid. `"$"#,##0,` showed $250 and paid 250,000. Canadian dollars were paid as USD.

**Cause.** The parser looked for known dangers in a format's first section, dropped its locale, and was not applied to text.

**Fix.** A list of what is allowed replaces that; see the [decision](../../decisions/clients/shown-values.md). It also refuses 1234.5 in the format `#,##0`, which shows 1,235.
The first fix omitted the header, whose formats could swap the names `sender` and `recipient`; `HeaderMustBeShownUnchanged` covers that.

**Test.** `AcceptsOnlyFormatsThatShowTheAmount` and `TextMustBeShownUnchanged` in `workbook_test.cpp`, and `test_workbook_writers.py`.

**Cost.** Scientific formats, and conditional ones such as the Indian grouping, are refused.
