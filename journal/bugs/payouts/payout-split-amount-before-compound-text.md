# Punctuation hid a split amount

**Found by** a model tester of the lock proofs, on real processes, in two of two runs.

**Symptom.** The unquoted `12,50 EUR-Miete` and `12,50€2027` paid 12.00, and `1,250 - 2 invoices` and `1,250 #1002` paid 1.00. `12,50 EUR 2027` and `1,250 - rent` are refused.

**Cause.** The [check for a split amount](payout-split-amount-before-remark.md) takes the second field of these forms for an ordinary note.

**Fix.** A currency before a hyphen or an underscore, and a symbol that adjoins the number, are units. After a thousands group and a space, any punctuation starts a remark,
except a percent sign and the separator of a range such as `100 - 200`.

**Test.** `PunctuationDoesNotHideASplitAmount` fails without the fix, and covers ordinary notes too.

**Cost.** `800,10 Euro-Paletten` needs decimals in its amount, and `800,250 #4` needs them or `--integer-amounts`.

**Open.** `1,250 2027-01` has the form of an amount and a telephone number. `RefusesAMalformedRowThatEqualsAnOrdinaryOne` has the expected failure.
