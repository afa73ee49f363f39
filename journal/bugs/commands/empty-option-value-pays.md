# An empty option value paid

A model tester of the paying commands found that `--name="$EMPTY" --dry-run` and `--draft ""` paid, and that `--reference=
--nonce=7` lost its nonce. A model tester of the clients saw that `diagnose --stall-seconds` was octal.

**Cause.** CLI11 takes the next argument after `--option=`, the commands took an empty string as absent, and CLI11 parses integers
with base 0.

**Fix.** `parse_arguments` refuses empty arguments and an option in the position of a value, for the command and the three
daemons. `--stall-seconds` was the only integer option without the decimal parser.

**Test.** `OptionTest` in `test_arguments.py` reads every option from the help of every program, and tries each form. It fails on
0.2.0.

**Cost.** A script that passes an empty value must omit the option.
