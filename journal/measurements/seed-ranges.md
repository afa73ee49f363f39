# Large ranges of random seeds

## Problem

The last [100,800 clean seeds](../decisions/testing/simulator.md) predate the overlapped vote rounds, membership changes, disk losses and the checks of
answers. [Later ranges](full-size-runs.md#random-seeds) had failures, and two of their explanations were unconfirmed. Random clusters also
had at most 22 validators, so no vote hub, and only default consensus settings. The reactive adversary ran on 100 fixed seeds.

## What a seed draws now

A hub needs four groups, which is 61 validators. A smaller group size for tests would be cheaper, but would add a parameter that all nodes
must agree on. So 4% of the seeds have 61, 64 or 81 validators, and faults prefer the current hubs. 30% give each validator its own
latency, 20% draw overlay settings, and each runs the reactive adversary. The settings found a permanent halt within the first 100 seeds.

## Ranges

A range was split over hosts of 8 cores, and stopped once its failures had been fixed. A core ran 0.5 to 0.7 seeds a second. No seed produced a
fork, a wrong outcome or a lost final block. A seed reproduces only on its commit.

| Commit | First seed | Run | Failed |
|---|---|---|---|
| `f243791` | 8,000,000 | 47,746 | 5 |
| The same, with the new draws | 8,200,000 | 8,500 | 20 |
| Before `29e5e7d` | 8,400,000 | 10,836 | 3 |
| `29e5e7d` | 8,500,000 | 24,840 | 3 |
| `9baf0ca` | 8,600,000 | 28,153 | 3 |
| `430bed5` | 8,700,000 | 95,900 | 7 |
| `e0910e8` | 8,800,000 | 41,380 | 1 |
| `0587caa`, with sharding and all transaction kinds | 8,900,000 and 20,000,000 | 88,649 | 6 |
| `48370f5` | 9,000,000 | 11,831 | 2 |
| `af4dbb3` | 9,100,000 | 8,980 | 1 |
| `204cd90` | 9,200,000 | 8,311 | 0 |
| `3505f3d` | 30,000,000 | 100,154 | 1 |

Of the second range's failures, 12 were examined: 11 had the halt with one open proposal, and one the lagging inflater.

In the last run, each of 51 hosts started at its own multiple of 10,000 and ran for about 440 s. One machine added ranges from 31, 32 and
33 million. The passing seeds had 2.6 million faults,
94 million outcomes and 175,000 hand-overs, and 3,562 ended with a hub. Seed 30480827 failed: nothing had finalized during its faults, and
a tail limit of 100 then let its 2,917 submissions through at a steady 49 a second. 29 were left at the timeout of 60 s. It passes with
twice that timeout. Neither the timeout nor the product was changed.

## Faults of the product

| Seed, commit | Symptom | Cause | Test |
|---|---|---|---|
| 8038920, `f243791` | A halt: no custody certificate in any view | A follower caches the head that it has tried to link. A view change cleared its missing manifest but not that cache, so it stopped fetching if the next leader kept the head. The tail ended the epoch, so no new block came, and the two stuck holders were the archives that custody needed. | `ViewChangeTest.HolderResumesFetchingAHeadThatTheNextLeaderKeeps` |
| Within 100 seeds, once settings were drawn | A halt with `lock_not_extended` in every view | Locks can deny round 1 a quorum, and round 2 then commits the locked blocks. With `open_proposal_count_max = 1`, round 2 waited for round 1's certificate. | `LongLockedRangeTest.NextViewCommitsIt`, now with both values |
| 8051337, 8067443, 8095428, `f243791` | A recovery does not end a halt | It locked an ordered block that no honest holder had. It now locks only reported blocks. The third seed has the symptom, and was not traced. | `HaltRecoveryTest` |
| 8724920, 8755532, `430bed5` | Proving stalls under `flood-jobs` | A prover's shares count running steps, so one thread alternated between producers by step. Honest segments of one transfer got about 3% of the time. Leases took 15 s, which raised the timeout for a stalling leader to 35 s. Ties now go to the lowest service time; that timeout is unchanged. | `SingleThreadProverTest.FloodLeavesHalfOfTheTimeToShortJobs` |
| 8752771, 8789822, `430bed5` | Over 20,000 messages in 10 ms | A new leader kept a private fork of thousands of empty blocks, and leased all at once. It now keeps 256 uncertified blocks. | `ViewChangeTest.NextLeaderDoesNotAdoptALongPrivateFork` |
| 8725117, `430bed5` | A recovery warns of missing data that every holder has | Without a leader, a restarted holder followed only its highest stored block, which was on a dead fork. | `ViewChangeTest.RestartedHolderLoadsItsTailBelowAnAbandonedFork` |
| 8756768, `430bed5` | After a recovery, no producer is ready under a leader that omits challenges | An idle chain needs 6 s for the six rounds that show an omission, and a challenge loses its slot after 10 s. The suspicion so lasted 4 s at a time, less than the backoff after the halt. It now lasts while any challenge is overdue. | `ChallengeOmissionTest.LeaderIsReplacedOnAnIdleChainAfterAHalt` |

The seeds of `430bed5` pass there with their fixes. Those of the prover and the suspicion were enabled only after the faults, to keep the schedules.

The first directed test passed without its fix three times. A certified block is fetched as a fork anyway, and a stuck producer recovers
when it leads. So the test uses an uncertified head, and forbids a further view change.

## Faults of the tests

| Seed, commit | Symptom | Cause, and how it was confirmed | Change |
|---|---|---|---|
| 7001327, 8063615, `f243791` | A withholding producer is never ready | The fault also dropped its node's own requests for results, which a pruned node cannot recompute. The first seed passes when those requests get through from 50 s after the restart. | The faults drop only answers. The check is unchanged. |
| 6095307, `4a5531f` | A refusal as expired before that height is final | A debugger trace shows three nodes appending height 16 between the checker's last pass and a power loss. | The checker reads a producer's headers at each message to a client. Refusals lost their 10 ms of grace. |
| 8475546, before `29e5e7d` | A vote does not extend a block that the validator had locked | It locked at (44, 5). A vote with the justify (50, 1) released that lock and replaced it. View 51 then started without this validator, on the base (44, 4). The check let only the last vote's justify release a lock; the rules and the model keep one lock. A final block is safe, because every later certificate extends it. | The justify of each later locking vote releases too. |
| 8412879, 8412887, before `29e5e7d` | A producer cannot read header 1 | A pruned producer had become an archive, and was restoring what it had pruned. | That range may be missing. |
| 8525526, `29e5e7d`; 8919167, `0587caa` | An honest producer is never ready | The leader kept announcing another chain to it. It got each block after finality, and rightly stayed degraded. One holder cannot replace a leader. | Once all other nodes are ready, that leader restarts as an honest one. The holder must be ready within the same 60 s. |
| 8539408, `29e5e7d` | A stale look-up | Four holders had grown to five and kept three signers. Both quorums were then three, and intersected only in a twin. The docs exclude that policy, and a production draft raises it. | The generator keeps the liars within what reads tolerate, and raises the policy in half of its drafts. |
| 2 in 8,600, once settings were drawn | An `inflate-aggregates` validator lags | With direct fan-out it took itself for a relay, and kept itself banned. | It counts as a relay only with a link to a validator. |
| 8600225, 8650230, 8650600, `9baf0ca` | 600 CPU seconds | Clusters with hubs replaced every validator's disk in turn. Without the limit all three pass, in 200 to 700 CPU seconds. | The phase replaces at most 30 validators. The check of a vote copies only the voting files. |
| 8782351, `430bed5` | A producer cannot read header 1 | It skipped headers at the threshold, when the checker had seen only the height below. Its target is a certificate, which precedes every stored header. | The target is bounded by the highest voted height. |
| 8838423, `e0910e8`; 8916143, `0587caa` | A removal never gets a receipt | It was rightly refused once blocks were pruned. The scenario cancelled such a change only if pruning had begun within 5 s, and here it took longer. | It waits for either. |
| 8928675, `0587caa`; 9029365, `48370f5`; 9143413, `af4dbb3` | That cancellation, or the backlog after it, gets no receipt | A load above the capacity went on during those waits. The cancellation was refused as `overloaded` like thousands of its sender's transfers. | The load ends with the faults, as in all other seeds. |
| 20003235, 20032531, 20063571, `0587caa`; 9014367, `48370f5` | Over 20,000 messages in 10 ms | In the larger clusters with sharding, `order-private-forks` itself sent that many. | It sends one fork every 5 ms. The check is unchanged. |

## Left as it is

- A holder attests every block of its leader's chain to all holders. In seed 20003235, 187,000 blocks of private forks put its statuses
  about 30 s behind on links of 10 Mbit/s, presumably behind those attestations. It stayed degraded for as long after the leader had been
  replaced, while the chain continued. A window of attested blocks above the certified height would bound that.
- The timeout for a leader that leaves the oldest block unproven follows the measured lease times, which a flood of jobs can raise.
- A membership change has the priority of its sender. From the heaviest one, under overload, it waited 55 s in seed 9143413.
- Once a holder prunes or shards, a scenario cancels any removal that is pending for 5 s. Only directed tests detect a wrong refusal there.

## Under the restored schedules

On a shared machine, 2,000 seeds from 61,000,000 ran at `895cc621`, and one failed through [a fault of the checker](../bugs/testing/twin-inherits-skipped-headers.md).
At `d67ebffe`, after the last change of the protocol, 3,000 seeds from 62,000,000 passed.

## With signers, lent provers and collectors in every site

A model ran these on a machine with 32 cores and a load of 60 to 130. A seed took about 7 CPU seconds, so the ranges are small. None violated a safety check.

| Commit | Options | First seed | Run | Failed |
|---|---|---|---|---|
| `bd6aa8fb` | | 70,000,000 | 400 | 0 |
| `dd60a6e8` | `--keys` | 71,000,000 | 39 | 0 |
| `47253162` | | 72,000,000 | 195 | 0 |
| `47253162` | `--sites --keys --replicas` | 73,000,000 | 19 | 1 |

Seed 73000005 reached the limit of 600 CPU seconds. It has 64 validators. A replay of 75 s reached virtual second 89 and height 1,395, while it replaced the
holders' disks in turn. That resembles the slow seeds of `9baf0ca` above, and it is one: run alone later, it passed after 450 CPU seconds at `47253162`, and after 513 at `19abc923`, with 3 GB of memory.
Three later fixes, of the lease scheduler, the sum collector and the snapshot download, had no range.
