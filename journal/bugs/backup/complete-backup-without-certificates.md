# A backup without certificates or a needed snapshot was complete

Found by a model tester of the recovery and backup fixes, who suspected the missing snapshot from reading the code.

**Symptom.** A backup of a holder without one `.certificates` file said `complete`. Holders restored from it stayed at height 0.

**Cause.** The inventory did not resolve a header's certificate offset, and did not compare the snapshot's height with the pruned height.

**Fix.** A header whose certificate is lost counts as missing. A certificate file without its header file is copied, and raises `final_height`.
`missing_snapshot` makes a backup incomplete. A corrupt certificate that a repair has superseded no longer does.

**Tests.** `test_missing_file_of_the_header_store_is_counted` and the end of `tests/cluster/test_retention.py`. The fix changes no format.
