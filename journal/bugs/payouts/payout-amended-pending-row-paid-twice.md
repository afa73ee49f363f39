# Correcting a pending row paid both versions

**Found by.** A model tester of the paying commands, on version 0.2.0.

**Symptom.** A salary was edited while its row was pending. The refusal of `--amend` listed only January's transfers and
recommended `--allow-repeats`, which paid the second version.

**Cause.** The rows were matched before the pending ones were final, and `--allow-repeats` also disabled `payout_row_changed`,
which nobody had seen.

**Fix.** A run with open nonces first waits for the pending transactions. `payout_row_changed` has its own option,
`--allow-changed-rows`, and one `payout_similar` lists every kind of match that `--allow-repeats` admits. Comparing an amendment
only with later transfers was rejected, since an added row may have been paid earlier; `--after` sets that bound explicitly.

**Test.** `test_edit_of_a_pending_row_is_refused` and `test_amendment_that_replaces_a_paid_row_needs_confirmation`. The tester's
script passes once its February command has `--after 2027-01`, which its set-up now needs.

**Cost.** A script that overrides `payout_row_changed` needs the new option.
