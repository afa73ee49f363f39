# Cursors and completeness after a restore

## Problem

A cursor of the form HEIGHT-INDEX skipped the new outcomes that a restore put below it. A cursor with a header hash failed, but did not say from where to
resume.

## Options for the last common height

| Option | Verdict |
|---|---|
| The highest lock below the cursor | Wrong after two restores: with locks at 100 and 200, a cursor at 250 from before both shares only 100 blocks |
| The lowest lock of all | Right, but one restore in the first week makes every later one replay the whole history |
| The cursor carries its generation; take the lowest lock of the later ones | Chosen. A cursor without one counts as generation 0, which gives the second option. |

If the cursor's generation is not in the registry, a second restore has lost its start, and its lock is unknown. The answer is then the lock of the
generation before it.

A cursor that names no block is refused above that height even if the blocks survived, because nothing can confirm it. That would also refuse a position
that a program builds for a fresh start, so streams gained `from_height`. `next_cursor` keeps its documented form until the first restore, and has the hash
afterwards, so a program that only passes it back keeps working on a restored chain.

## Completeness

I first planned to put the headers of a page's blocks into the page. A long poll skips any number of empty blocks, so their size has no bound.
`/v1/headers` proves a range in parts instead, and also confirms a cached header.

A statement's opening and closing balances cannot be proven for a past period: a producer has the state tree only from its finalized height on, and the path
of one account at an old height depends on every other account at that height. A client therefore keeps the proof with which a period begins, and `to_height`
lets it read exactly up to the next proof. This detects any omission that changes the sum. Omissions that cancel out need the entry count of account
section 4, which is reserved and not built.
