# Options before a subcommand were ignored

- **Found by:** a model tester of payout files.
- **How it showed:** `payout --total 100.00 approve FILE` and `payout --dry-run approve FILE` each wrote a valid approval of 90,100.00.
- **Cause:** The outer command parsed them into its own options, and only the innermost command runs. `bench merge` had the same flaw, as did a second subcommand, and `--json=true`.
- **Fix:** `CommandLine` refuses any argument of a command that does not run, for the whole tree.
- **Test:** `SubcommandTest` in `test_arguments.py` walks the help of every command, and gives each option of an outer command.
- **Cost:** Such a command line now exits with 2.
