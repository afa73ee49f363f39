# A second installation kept an outdated start id

**Found by** a model tester of the third round of fixes.

**How it showed.** An installed validator's key voted from another directory, and was then installed again. The superseded voting record
was loaded, or the current one ignored.

**Cause.** The [first fix](../storage/lost-start-id.md) always preferred the installed start id.

**Fix.** An installation keeps a copy of the start id that it was given. If the next one is given another, the key has been used outside
the installation since, and that one wins. If both were used, that voided a current record. So an id now contains the time of
its process's start, and the later one wins. File times would not do, because a copy changes them. The times in one file ascend even if the
clock does not, and ids without a time keep the first rule.

**Tests.** `test_reinstalled_validator.py`; all three failed before.

**Cost.** One more small file for each installed validator.
