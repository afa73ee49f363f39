# Full-width punctuation hid a revision marker

**Found by** a model tester of the revision fixes. After `INV-1`, a payout paid `INV-1（v2）` too.

**Cause.** The ideographic space and full-width brackets counted as letters of the stem.

**Fix.** They are separators, like their ASCII forms.

**Test.** `FindsAMarkerInFullWidthPunctuation` failed before.

The tester also read that `is_script_boundary` accessed the byte before a reference that starts with a non-ASCII letter. Its value was
unused. The function now returns before that access.
