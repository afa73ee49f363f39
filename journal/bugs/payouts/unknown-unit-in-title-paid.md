# A unit that no list had, or that a cell did not store, was ignored

**Found by** model testers of the earlier fixes for [titles](title-unit-ignored.md).

**How it showed.** Whole dollars were paid under `Payroll (Sterling)`, `USD mn` and `Palkat tuhansina`, and from workbooks that showed "EUR" through a footer's uncomputed formula, a conditional format, or a format's section for zero.

**Cause.** The check refused what it recognized, and accepted the rest.

**Fix.** It accepts what cannot state a unit, and the rest needs `--ignore-text`; see the [decision](../../decisions/clients/shown-values.md). The CLDR's names and the rules for positions and abbreviations are deleted.

**Test.** `UnitThatTheCldrLacksIsRefused`, and the three tests `..._states_a_unit_is_refused` in `test_workbook_writers.py`, were expected failures. `IgnoredTextAcknowledgesOnlyItsOwnLine` and
`test_option_in_the_message_acknowledges_a_title` cover the option.

**Cost.** A title with a company's name, or an amount column in another language, needs the option once, in the profile. Comments, drawings and the names of sheets are still not read.
