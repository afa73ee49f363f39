# `restore` reported an incomplete backup as complete

**Found by** a model tester of the disks, who backed up a holder with one unreadable page in each file in turn.

**How it showed.** For the index, `identity` and `final-certificate`, `backup` reported `complete: false`, and `restore` `complete: true`.

**Cause.** [An earlier fix](backup-unrepaired-damage.md) kept the list of unreadable files only in the memory of `backup`.

**Fix.** The manifest marks such a copy with a reserved source version, and the one inventory that all commands use reports it as corrupt.
The manifest's layout is unchanged.

**Test.** `test_unreadable_page_of_any_file_is_reported` compares both reports.
