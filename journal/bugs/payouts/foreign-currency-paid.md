# A file in another currency was paid in the sender's

A model tester of the paying commands paid 150,000 yen as dollars, through a lower-case code, an unknown symbol, one unknown field
in the column, or the title of a legs file.

**Cause.** The lists of codes and symbols were incomplete and case-sensitive, one field refuted a whole column, and legs files
ignored titles.

**Fix.** `csv/currency_text` recognizes codes in any case, Unicode's block of currency symbols, prefixed dollar signs and common
English names. A column counts if most of its fields are currencies. Payout, legs, balance and account files share it. Codes that
are words, such as ALL, count only in upper case. A private code or a name in another language is recognized only in a column that
is named as a currency column.

**Test.** `PayoutFile.RefusesEverySpellingOfAnotherCurrency`, and `test_legs_have_the_unit_of_their_title`, which fails on 0.2.0.

**Cost.** A column of abbreviations that are mostly currency codes needs `--ignore-column`.
A dry run of a million rows with two extra columns took 0.93 s instead of 0.54 s with 0.2.0, in one run each on a busy machine.
