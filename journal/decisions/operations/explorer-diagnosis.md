# What the explorer says in a stall, and statements newest first

## Stalls

The page judged health by itself, from the age of the last finality certificate. With 3 of 8 validators stopped, a user saw "Stake
online 100%" for 20 s, no cause, and "Live" after a restart of the leader. Porting the rules of `diagnose` to JavaScript would have made
two copies, so the producer runs them on its own status and serves `/v1/diagnosis`. It cannot see a full disk elsewhere, as the command
can.

That alone fixed neither figure, because both were wrong in the status.

- **Stake.** A vote counted until a later ballot began a new period, and in a stall only view changes open ballots. On two new clusters
  the figure lagged by 5 and 6 s. I did not reproduce the 20 s; a view timeout that had backed off to 16 s would explain it. Now, 3 s
  after the latest ballot, only the votes since that ballot count.
- **Age.** A restarted producer reported the age of its process as that of the last final block: 1 s in a stall of 23 s. Until it sees
  a new block become final, it now uses the block's timestamp. Using that always would report a stall while an old proving backlog is
  being finalized.

## Statements

The index reads only forward. Probing ranges of heights from the page needs no server change, but would read all 15,000 rows of a
payout's block to show the last 20. A reverse iterator would be needed in the database, its buffer and the test index. Instead
`list_last_chunks` bisects the heights with the forward call, which costs a page of index entries for each halving. It was not timed.
