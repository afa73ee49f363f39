# Replaying final blocks in groups

2027-01-10.

**Problem.** With random keys, a killed producer replayed at most 1.4 times as fast as the live load, and so needed minutes to catch up. A replay computed the state root of every
block, and its stages waited for each other. The audit replayed 165,000 transactions a second on 8 cores. The target for both is 450,000.

## What is checked

| | A holder or replica that has not caught up, and a standby | The audit, `export balances`, and the replay of a stopped node's files |
|---|---|---|
| A block's data against its certified header | Every block | Every block |
| The outcome root, and all other fields of the header but the state root | Every block | Every block |
| The state root | The last block of a group of up to 250,000 transactions or 128 blocks (256 in a standby), and any block at which a read or a snapshot needs the state | Every block, as before |
| Signatures | None, as before | The audit checks its shard, as before |

Nothing of a group is finalized, indexed or shown before the whole group matches. After a mismatch the committer moves back and commits each block, so the error names the first wrong one.
A group misses only a certified header whose state root is wrong while a later one of the same group is right. The node's state is right then too, and the audit finds that header.

## Changes

One producer replays 2.7 million transfers with random keys alone, from a snapshot with pages of ids: 10 million wallets, blocks of about 1,500, and 4 cores of an AMD EPYC.
The machine was shared, at load averages of 25 to 90, and these are single runs; the CPU times are steadier than the rates. Other work on the id tries and the state tree landed in between.

| Step | Transactions a second | CPU µs for each | Of the commit threads | Of their busiest |
|---|---|---|---|---|
| Before | 170,000 | 18.8 | 10.8 | 4.3 |
| One root for a group, but a version of the ids for each block | 187,000 | 17.1 | 9.8 | 3.6 |
| The new nodes of the id tries, and reading the ids of later blocks ahead | 244,000, 249,000 | 9.5, 10.1 | 5.3, 5.6 | 1.7, 1.8 |
| One version of the ids for a group, and the state tree with one barrier | 476,000, 471,000 | 6.4, 6.4 | 2.2, 2.2 | 0.9, 0.8 |

I expected the first step to give 1.5 times. It gave 1.1, because the id tries were still copied and hashed for each block, and they are most of the cost.

The audit now executes on one thread and commits on another, reads the ids in the tasks that fetch the blocks, and writes its scratch files beside the replay.
[An earlier attempt](../testing/audit-cost.md) at the first gained nothing, with plain nonces and a new thread for each block. With glibc's allocator, a sixth of the audit's CPU time was `malloc` and `free`.
With jemalloc, an audit of 2.75 million transfers on those 4 cores took 10.8 and 11.0 s instead of 12.9 and 13.5 s, so the command line now links it.

## Results

`bench/replay_benchmark.py` on 8 cores of an idle AMD EPYC without AVX-512 IFMA, with 40 million wallets and 7.5 million transfers that were offered at 150,000 a second. The rates leave out the loading of the accounts.
No snapshot was complete at the end of that load, so these runs start at the genesis and **read no pages of ids**. They also index nothing, and the audit stays below its first scratch file. All audits passed.

| Transactions a second, three runs | | | |
|---|---|---|---|
| Replay with groups and reading ahead turned off, but with the new id tries and state tree; alternating with the next row | 662,000 | 617,000 | 677,000 |
| Replay | 906,000 | 861,000 | 919,000 |
| Audit with every state root, and the signatures of one block in 1,000 | 572,000 | 571,000 | 564,000 |
| `--signatures-only`, including its start | 691,000 | 688,000 | 686,000 |

So groups and reading ahead give 1.37 times by themselves there. The audit's changes were not measured by themselves, apart from jemalloc; on 4 shared cores it did 250,000 a second before jemalloc.
The rates of a standby and of a replay from peers were not measured.

## Options that were not taken

| Option | Why not |
|---|---|
| Let the committer finalize a group at once, without undo records | The records are under 2% of a replay's samples. They let it name the wrong block, and serve a snapshot or a stale read at any height, so no other part must know about groups. |
| Label all changes of a group with its last height | The account versions depend on each block's rules version, and finalizing a part would need new labels. Only the id tries gain, so only they merge versions. |
| Finalize a group over several events | Each stale read in between would move the cursor back. So one event finalizes a group, which should take about 0.1 s of a replaying node's protocol thread. |
| Let the audit skip roots too | It promises to check each header |

## Costs

- A standby can report that it is ready with a backlog of up to 500,000 transactions. A switch within the next second delays that holder by the rest.
- A replay finalizes the blocks before a missing one up to 200 ms later.

## The limit, and what stands in the way

These are the figures of the shared machine, with pages. At 6.4 µs of CPU, 8 cores allow 1.25 million a second. The protocol thread takes 1.5 µs, which allows 670,000: 0.8 µs of it are cache misses in the executor's table of
unsettled ids, and 0.2 µs derive each slot twice. Execution is sequential, so that thread is the limit.

The audit's limit is its commit thread, which waits at several barriers for each block. The next step would hash the id tries of one block beside the accounts of the previous one.
With `--state-directory`, the audit still stops for each snapshot.
