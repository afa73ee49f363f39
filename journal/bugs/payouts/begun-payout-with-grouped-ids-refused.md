# A payout with `1,042` in its ids could not continue before its first final row

**Found by** a model tester of the [refusals of payout files](../../reviews/payout-refusals.md).

**How it showed.** A run of 0.3.0 timed out with its row pending. The next run, with the same results file, was refused and told to write `1042`, which is another id. The pending row then applied. No release has this refusal.

**Cause.** The [refusal](grouped-id-paid-again.md) exempted only a file with a used id, and a look-up reports a pending id as unused.

**Fix.** A file is also exempt if its results list one of its ids. Without results, the message says how to keep the ids.

**Test.** `test_recorded_file_without_a_final_row_keeps_its_grouped_numbers` fails without the fix.

**Cost.** Those ids stay exposed to a later loss of their format, as used ones do.
