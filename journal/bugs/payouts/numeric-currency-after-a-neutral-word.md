# A numeric currency code passed after a neutral word or a line break

**Found by** a model tester of the payout fixes. Dry runs in USD accepted the titles and footers `Currency (payout): 978` and `Currency for payments 978`, and `Currency` with `978` in the next line.

**Cause.** Only the word directly before a number, in the same line, made it a possible unit.

**Fix.** After `in` or `currency`, neutral words no longer end that state, and a line must not end in it.

**Test.** Three more cases of `PayoutFileTest.NumberInThePositionOfAUnitIsRefused` failed without the fix.

**Cost.** `Currency` above `USD`, and `Payments in total,,11.00`, need an `--ignore-text`.
