# Stale reads

## Problem

Every read needs a read quorum, and a restarted holder refuses until a new block is final. In a halt, users could not see any balance, although every
holder had a certified state. `export balances` needed a running chain too.

## Options

| Option | Verdict |
|---|---|
| Fall back to the old state when the confirmation fails | Existing programs would take it for current. |
| Separate endpoints and queries | Each read would exist twice. |
| **A flag of the session** | It skips only the confirmation and the catch-up. Scopes, quotas and proofs are unchanged. |

A response is marked whenever the flag was given. Marking it only if a confirmation fails would make each read wait for that timeout during the halt.

The commands ask every reachable node for its registry first. A rebuilt holder with an empty disk otherwise answers with a valid state near the genesis.

## Export from a directory

The stores repair their files when they are opened, and the last disk must not be changed by a read. Read-only variants of three stores would repeat
their parsing, and a copy of the directory takes terabytes. They are opened unchanged on an overlay that keeps writes in memory.
