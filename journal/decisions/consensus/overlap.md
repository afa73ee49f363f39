# Voting while proving

Finality took a proof and then two vote rounds. The first round needs no proof, so it can run beside it.

## Options

A queueing model with rounds of 229 ms gave these latencies:

| Option | Median / p99, ms | Decision |
|---|---|---|
| Prove, then two rounds | 775 / 903 | |
| Order only blocks that have custody, which takes 35 ms | 607 / 717 | Used only while disks lag |
| Order at once, and commit the proven prefix of the previous order tip | 573 / 684 | |
| Also cut a block just before each proposal | 552 / 664 | Chosen |

- **Commit the whole order tip, or a prefix.** With the whole tip, a slow proof stops all rounds, and with them restart challenges,
  and an unprovable block needs a view change. With a prefix, no round waits, and the leader drops such a block by skipping a round.
- **Lock on the ordering id, or on the header.** With the id, a leaked proving key finalizes two headers for one block. So the record
  holds a header hash. `ReactiveAdversaryTest` has that key, and fails once this lock is removed.
- **Descriptors or links in proposals.** The `data_root` of a block with one transfer is that transfer's hash, which validators must
  not see. Under rules version 2, the ordering id therefore hashes the descriptor first, and a link has 33 bytes instead of 116.

## Measurements

In the simulator, from ordering to finality, directly before and after the change. Each cell is the middle of seeds 1 to 3.

```sh
proofledger-proving-benchmark --seed 1 --scale 16 --validator-latency-ms 100 OPTIONS
```

| Options | Serial, median / p99, ms | Overlapped |
|---|---|---|
| `--rate 150000 --duration-ms 4000` | 554 / 610 | 431 / 486 |
| `--rate 300000 --duration-ms 4000`, a growing backlog | 1,088 / 1,491 | 878 / 1,280 |
| `--profile stark --rate 4000 --duration-ms 30000` | 61,080 / 61,081 | 60,874 / 60,891 |

The gain is the proving time, up to one round, plus the earlier cut. On the reference deployment, five minutes at `e183bf2` gave a
median of 484 ms and a p99 of 551 ms, against 756 and 848 ms at `f0f3f5e`; that includes the faster overlay and proving.

## Costs

- A block that validators have locked, but that has no certificate, needs its proof again after a view change. After a power loss of
  all producers, the first finality waits for that proof.
- A recovery from a halt cannot tell whether the lock's ordered blocks became final. It keeps them unless told otherwise, and binds
  only their ordering id, so it relies on proof soundness for their headers. If one of them is withheld, a second recovery must drop
  them: 2 of 15,000 seeds. That was [redesigned later](halt-recovery.md#ordered-blocks).

## Wrong guesses

| Guess | Found by | Correction |
|---|---|---|
| The base names every block that may be locked | The model | A skipped round can drop the order tip above a pending lock. Validators report their lock, and the leader keeps the previous certificate's tips too. |
| Ordering ahead is free | `SlowDiskTest` | A commit needs custody of the whole order tip, which outran slow disks. |
| Restarted holders can wait for finality before they attest | Power loss tests, seeds 7 and 127 | Locked validators vote only with custody. A view certificate now suffices, and each producer sends its challenge to all others, so that the next Join covers it. |
| An ordered block has data | `ColluderOfAWithholderIsSkipped` | The new leader awaits only proofs of blocks that it has, or that have custody. |
| No block above the base becomes final in an earlier view | The same test | A late certificate does that. The leader then starts from the final block. |
| A leader that is not merging has nothing to merge | Seed 99 at `d58d6da`, a lasting halt | It had not started to lead. Both rounds left with four proofs each, below a lock 30 blocks up. Round 2 now waits for the merge. |
| Holders attest a locked block again | 2 of 15,000 seeds, lasting halts | Not if their clocks were ahead when they first did. After f + 1 failed views, they accept its timestamp. At once would let a faulty leader choose any date. |
