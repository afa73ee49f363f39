# A second installation kept an outdated start id

**Found by** a model tester of the third round of fixes.

**How it showed.** An installed validator's key voted from another directory, and was then installed again. The superseded voting record
was loaded, or the current one ignored.

**Cause.** The [first fix](lost-start-id.md) always preferred the installed start id.

**Fix.** An installation keeps a copy of the start id that it was given. If the next one is given another, the key has been used outside
the installation since, and that one wins. If both were used, neither is known to be newer, and a current record can be voided:
`test_installed_node_that_ran_last_keeps_its_record` is an expected failure.

**Tests.** `test_reinstalled_validator.py`; both failed before.

**Cost.** One more small file for each installed validator.
