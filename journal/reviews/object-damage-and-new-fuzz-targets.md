# Further seeds of the damaged store, file variants, and seven fuzz targets

A model developer ran these on three cores of a busy machine, after the fixes for gaps, lost heads and titles.

**Damaged store.** `test_object_damage.py` passed with the seeds 1, 7717, 48103 and 90211. It deletes, corrupts, refuses and delays objects, starts an outage and empties the bucket, under load. After each fault it runs a real `download`,
which must be complete and reach the last payment. It restores, repeats every payment and audits only once, after the last fault, and damages one store.

**File variants.** Of 112 generated variants of a payout as CSV and xlsx, 58 gave the expected result, and 54 were refused. None was misread. Seven of the refusals are for titles and other text around the rows, which need `--ignore-text`.
