# An option of another file format was ignored

**Found by** a model tester of the [fixes to payout files](../../reviews/payout-files-and-clients.md).

**How it showed.** `--sheet`, `--encoding`, `--decimal-separator` and `--ignore-execution-date` were accepted with files to which they do not apply.

**Cause.** Each reader took only its own options, after the command line and the profile were merged.

**Fix.** The command line is compared with the format of the input before that merge, so a profile still serves several formats. For `wallet import`, an option must apply to one of its files.

**Cost.** A script that passes such an option for every format must move it into a profile, or omit it.

**Test.** `test_option_of_another_format_is_refused_except_in_a_profile` in `test_corporate_files.py`.
