# Split amounts, units and senders in further spellings were paid

**Found by.** A model tester of the payouts.

**Symptom.** The unquoted `1,250.00 CR`, `1,250/-` and `12,50 Ft` paid 1 or 12. `RM` in a column `Units`, and another wallet in `Paying account`, `Paid by` or `From A/C`, were ignored.

**Cause.** Each check needed a listed word.

**Fix.** A next field with a group of three digits and decimals is a split amount, whatever follows it. The other spellings were added to the lists.

**Test.** `RefusesMoreSpellingsOfASplitAmountUnitOrSender` fails without the fix.

**Open.** An unknown unit or column name is still ignored, since `BTC` in a column `Unit` has the form of a department such as `ICU`.
