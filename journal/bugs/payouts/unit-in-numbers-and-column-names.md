# Numeric scales and programmers' column names passed the check of units

**Found by** a model tester of the [check of titles](title-unit-ignored.md).

**How it showed.** Whole dollars were paid under `January 2027 (000s)`, `Amounts in 1,000 USD` and `Ccy: eur`, and from the columns `amount_eur` and `amountInCents`.
`Amounts in U.S. dollars` was refused for a USD wallet, while `Payroll (U.S. dollars)` passed for a CAD wallet.

**Cause.** `000` was a group of any preceding number, and a number after "in" was never a unit. Codes counted only in capitals, and words ended only at other characters than letters.

**Fix.** A power of ten is a scale after "in" or "unit", or with a plural s. `000` continues only a number of up to three digits. A column's name is also split at capitals, and has a code
in any case at its end or before "amount". `U.S.` is read as `US`.

Informal names, such as `Sterling`, remained until [another rule](unknown-unit-in-title-paid.md) replaced this one.

**Test.** `RecognizesNumericScalesAndAbbreviationsInATitle` and `RecognizesAUnitInAnyCaseOfTheAmountColumn` in `payout_file_test.cpp`.
