# Further seeds of the damaged store, file variants, and seven fuzz targets

A model developer ran these on three cores of a busy machine, after the fixes for gaps, lost heads and titles.

**Damaged store.** `test_object_damage.py` passed with the seeds 1, 7717, 48103 and 90211. It deletes, corrupts, refuses and delays objects, starts an outage and empties the bucket, under load. After each fault it runs a real `download`,
which must be complete and reach the last payment. It restores, repeats every payment and audits only once, after the last fault, and damages one store.

**File variants.** Of 112 generated variants of a payout as CSV and xlsx, 58 gave the expected result, and 54 were refused. None was misread. Seven of the refusals are for titles and other text around the rows, which need `--ignore-text`.

**Fuzzing.** The new targets are the ZIP container of a workbook, saved balance proofs, and the state files of the audit, header replacements, pruned timestamps, the directory's identity and the offloaded height. Each ran for 20 s under ASan and UBSan,
with 15,000 to 216,000 inputs, and found nothing. libzip itself has neither coverage nor a sanitizer. The state files of conflicts, forks, generations, members, registrars and scrubbing still have no target.
