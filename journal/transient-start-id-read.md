# One failed read of a start id file discarded an intact voting record

**Found by** a model tester of the disks, with a single `EIO` at the start of 2 of 4 validators.

**How it showed.** Both abstained, and the chain halted until another restart, against which `diagnose` advised.

**Cause.** [An earlier fix](unreadable-voting-files.md) treated the directory as superseded if a start id file was unreadable.

**Fix.** That part is undone: a failed read fails the start, and the next start loads the record.

**Cost.** A sector that stays unreadable ends every start again, which is a known issue. Ignoring the file is unsafe, since it may name a later start.

**Tests.** `TransientReadErrorFailsTheStartAndKeepsTheRecord`, and the expected failure `BadSectorOfAStartIdFileIsNotFatal`.
