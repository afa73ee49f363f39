# The results file is evidence, and is locked

**Problem.** Model testers showed four wrong payments or reports that had one cause: a run treated the results file as output, and the ledger's first answer as
the whole truth.

**Decision.** A run holds a lock from before it proves the account until it has written its first results, and again for its last write. So whatever the file
lists and the look-up lacks is lost or in flight, and never merely newer. Before the last write, a run reads the file again if another has replaced it, and
keeps it if it has another id, a later attempt or another final outcome.

| Option | Why not |
|---|---|
| A lock for the whole run | A paused run would block the `--cancel-missing` that is documented to stop it, and a second run would wait for all rows of the first. |
| A second look-up before the last write | A pause can follow that too, and it does not see a retry in flight or the rows that an edit has added. |
| A lock on the file itself | It is replaced by renaming. An empty placeholder would be written in place, so a kill could truncate it. |
| A lock on the directory | Unrelated payouts would wait for each other. |
| Always reading the file before the last write | It parses and hashes every id again. An open descriptor shows a replacement for free. |

`wallet open-file` never reads its results and takes no lock. A stale file there can lack an address, and moves no money.
