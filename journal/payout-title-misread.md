# A title selects the wrong currency or scale (open)

**Found by** a model tester of the fourth round of fixes.

**How it shows.** "Suppliers in Turkey - euros" is paid from a wallet in lira, and "Payroll (thousands of pounds)" unscaled, both as in 0.2.0.
"Salaries paid in March (Sterling)" is refused for a wallet in sterling, which is new.

**Cause.** `look_up_qualified_name` returns the currency of a country whatever name follows it, and an unknown word before a name counts as a country.

**State.** No fix was tried. `test_payout_titles.py` has three expected failures. The refusals stay, because the same rule prevents wrong payments.
