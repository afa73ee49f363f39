# An export to a redirected standard output lost its first rows

**Found by** a model tester of the clients. `wallet statement --csv /dev/stdout > FILE` exited with 0, and the summary had overwritten the first entries.
With `>> FILE`, the earlier content was replaced.

**Cause.** The command opened the file a second time, with its own offset, or renamed a new file over it.

**Fix.** An output path that is the file of the standard output is written through that stream. That covers receipts, results, statements and reports.

**Test.** `test_standard_output_that_is_a_file_keeps_all_its_content`.

**Other descriptors.** A model tester of that fix showed that `/dev/stderr` and `/dev/fd/3` still replaced a log. They are now appended to
(`test_inherited_descriptor_keeps_its_earlier_content`).

**Cost.** After a write error, a redirected stream keeps the partial output, and the command exits with 1. Truncating it could delete other programs' lines.
