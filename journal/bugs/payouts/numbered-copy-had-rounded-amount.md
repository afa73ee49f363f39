# `add-ids` copied an amount that the spreadsheet had rounded

**Found by** a model tester of the [fixes to payout files](../../reviews/payout-files-and-clients.md).

**How it showed.** A payout refuses the number 12345678901234.56, but the copy had it as the text 12345678901234.6.

**Cause.** The precision is checked only for numbers, with the currency's decimals. The copy has only texts, and `add-ids` knows no currency.

**Fix.** `add-ids` refuses a numeric amount with 15 digits, or with over 12 before the point. That covers every case that a payout refuses for a currency of up to three decimals.
With more decimals, a rounding that ends in zeros passed until a [later fix](numbered-copy-lost-its-precision.md).

**Cost.** An exact amount from 10^12 must be entered as text.

**Test.** `test_numbered_copy_has_no_rounded_amount_and_keeps_the_unit_of_a_title` in `test_workbook_writers.py`.
