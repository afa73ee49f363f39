# Sharing the keys, and loading the state in parallel

**Problem.** A producer took 7.1 GiB at 40 million wallets, against a target of 5, and served 13 s after a kill, against 8. The state was 146 bytes a wallet: a record
of 64 in each of the executor and the committer, 16 for the tree and 2 for the finalized tree. One thread read, decoded and appended all accounts.

## Memory

| Option | Bytes a wallet | Verdict |
|---|---|---|
| One store, with the executor as an overlay | 82 | Not built. Execution would read what the commit thread writes, and look up a hash table for each account. |
| A pointer in each record to a shared key and salt | 122 | Not built. A rotated key needs a reference count, because versions copy records. |
| Keys in shared chunks, beside records of 32 bytes | 114 | Chosen |
| That, and the tree from level 3 | 106 | Not built. It doubles the leaves that a commit hashes. |

`KeyTable` interns each full chunk of 65,536 keys by its content. The two stores therefore need no link to each other, and opened accounts and the copy that recomputes results
share their keys too. A rotated key goes into a small table of its chunk. At 2,048 entries the chunk is rebuilt and interned again. Both stores reach that count at the same
transaction, unless a dropped block took only one of them there. That chunk then costs 2 MiB twice until the next start, which is the old cost.

## Loading

The calling thread reads 16 chunks, while a pool decodes the previous 16 and the two stores append those before. The tree is built in subtrees of 65,536 accounts on all cores,
instead of by four threads from a sorted list of every bucket.

## Results

Three alternating runs against `95046387`, on 8 cores of an otherwise idle 32-core AMD EPYC virtual machine, with 40 million wallets. The first two rows are from
`bench/restart_benchmark.py --load-seconds 8 --wallets 40000000 --producers 4 --validators 4 --set proof_profile.transfer_cpu_us=1`, which replays 1.2 million transfers and finds
the snapshot in the page cache. The others are from `ledger_benchmark`.

| | Before | After |
|---|---|---|
| Kill to serving, s | 13.33, 13.25, 12.82 | 7.57, 7.55, 7.68 |
| Producer's resident memory, GiB | 7.13 | 5.88 |
| State, GiB | 5.62 | 4.37 |
| Execute, blocks of 7,500, ns | 188, 185, 180 | 209, 170, 167 |
| Execute, blocks of 50,000, ns | 187, 177, 193 | 189, 177, 198 |
| Commit, blocks of 7,500, ns | 1,498, 1,322, 1,321 | 1,371, 1,168, 1,179 |
| Account proof, blocks of 7,500, µs | 7.7, 7.7, 6.6 | 8.6, 6.5, 6.1 |

I had expected the sender's second cache line to slow execution. The difference is within the noise. The memory is the keys' gain alone; the time was measured only for both changes together.

**Missed.** The heap reserve of 1.5 GiB is the rest of the 5.88, so 5 GiB needs the single store. A kill just before a snapshot replays up to 16 million transfers instead of 1.2,
and a disk of 200 MB/s needs 13 s for the 2.6 GB of a snapshot; both miss 8 s. 250 million wallets were not run. They extrapolate to 28.2 GiB with the reserve.

**Later, 250 million wallets.** One run of `bench/restart_benchmark.py` at `e3a0767d`, with three producers on one machine of 32 AMD EPYC cores and 125 GiB, not audited. After 3 million transfers a producer took
28.96 GiB. Killed and restarted on 8 cores, it served after 41 s with 28.21 GiB. So the 60 s hold, and the 28 GiB do not. By calculation the state is 26.7 GiB; the rest is the heap's reserve, and under load the index's running
totals of 8 bytes a wallet. A smaller reserve was not built: a loaded producer needs an estimated 0.9 GiB of heap at 40 million wallets, which still misses 5 GiB, and a step in load would wait for page faults again.
