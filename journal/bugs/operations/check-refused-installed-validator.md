# `--check` refused a validator that 0.2.0 had installed

**Found by** a model tester of the upgrade.

**Cause.** The check demanded a writable start id directory, which only the unit's next start creates.

**Fix.** `--check` accepts a default directory that does not exist yet; a start still checks it. **Test.** `test_installed_check.py`. **Cost.** None.
