# Outputs destroyed keys, tokens and earlier results

A model tester of the paying commands overwrote keys and tokens with receipts, statements and reports, and found that an
interrupted `key rotate` left an empty key file. A model tester of the clients saw a failed statement empty its file.

**Cause.** A key was recognized only with mode 0600, `bench` had no check, and all files were written in place.

**Fix.** `check_result_file` decides by content alone. `files/output_file` writes a temporary file, syncs it and renames it; a new
key is renamed without replacement.

The first attempt also renamed over an empty file, which broke `combine_reports.py`: it reads a temporary file that it holds open. An
empty file is now written directly.

**Test.** `test_output_files.py`, which fails on 0.2.0.

**Cost.** Two syncs for each output. Its directory must be writable, and the file must not be a mount point itself.
