# One failed read of a start id file discarded an intact voting record

**Found by** a model tester of the disks, with a single `EIO` at the start of 2 of 4 validators.

**How it showed.** Both abstained, and the chain halted until another restart, against which `diagnose` advised.

**Cause.** [An earlier fix](../consensus/unreadable-voting-files.md) treated the directory as superseded if a start id file was unreadable.

**Fix.** That part is undone: a failed read fails the start, and the next start loads the record.

**Cost.** A sector that stays unreadable ended every start again, until the files got [a mirror](unreadable-small-files.md). Ignoring the file is unsafe, since it may name a later start.

**Tests.** `TransientReadErrorFailsTheStartAndKeepsTheRecord`, and the expected failure `BadSectorOfAStartIdFileIsNotFatal`.

**Review.** A model reviewer who did not write the change found the first test as strict about safety as the one that it replaces: no start with an unreadable
file loads the record. The expected failure covered only one of the three files that had to be survivable. It now covers all three, and each fails the start.
