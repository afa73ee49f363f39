# An unrelated note cleared a split amount

**Found by** a model tester of the command fixes.

**Symptom.** `7,1,250 net` paid 1.00 if the file also had `8,800,15 Jan` or `8,12,50 net`. The short row `5000;20;1002`, with a mistyped recipient, paid 1,002.00 to wallet 20.
All were refused before [other rows decided a reading](csv-second-readings.md).

**Cause.** Any number before any word refuted every split before a word, even if that row could be split itself. An unknown wallet excluded a short row's second reading.

**Fix.** Only a row that no split can produce is evidence, and only for rows with the same text after the number. An unknown wallet excludes a reading only if the amount column has no integer in that row.

**Tests.** `OnlyAnUnsplitRowWithTheSameSuffixRefutesASplit`, `RefusesASplitAmountAfterManyDistinctSuffixes` and `RefusesAShortRowWithAMistypedRecipient` fail without the fix.

**Cost.** `800,160 hours` beside `400,80 hours`, and `900,250 chairs` beside `10.50,2 desks`, need `--integer-amounts`. The short row `20270109;8;20` needs its last delimiter.

**Open.** `12,50 net` has the form of `12,50 chairs`, and `7,1,250` beside `8,800,1002` that of a payment with a numeric reference. Both are paid as two fields.
`RefusesAMalformedRowThatEqualsAnOrdinaryOne` has the expected failures.
