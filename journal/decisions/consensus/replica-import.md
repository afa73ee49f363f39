# Importing the final blocks of a replica

## Problem

After all members were restored from a backup, a running replica had the only copy of later final blocks. The survey reaches only members, so the
recovery gave those blocks up without a warning. If they included a membership change, the replica delivered the hand-over, and the chain then
waited for blocks that no holder had. Both were expected failures on real processes.

## Options

Compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| The drafter asks the replicas over HTTP, and refuses | It needs a complete list of replicas, and the operator still copies directories. Kept as a second check: `--status-urls`. |
| Holders store the blocks as uncertified ones, and report the replica's certificate | It works for at most 16,000 blocks, and the generation retires every wallet that they open. |
| Holders take any certified block from a replica at any time | A lost chain has valid certificates. A replica that missed a lossy restore would give it to the next erased holder, which then aborts on the conflict. |
| Headers first, and blocks through `BlockFetcher` | A replica gets headers before blocks, so a crash of the holders under load usually leaves it with a header whose block no disk has. Imported, that header halts the chain. |
| **Blocks first, then their proof, from a survey until the recovery** | Chosen |

## Rules

- A holder imports only after a signed survey, and until it knows its catch-up height. A holder that kept running has every released block.
- The replica's last certificate must outrank the holder's highest one and its latest recovery, or be of the same view as the former. In an earlier
  epoch, it must be the one that ends that epoch.
- The blocks of a proof are synced before consensus gets it. Those of an incomplete proof stay as stored blocks, which the generation keeps.
- The holder's list of stored blocks is incomplete until each connected replica has delivered all that it has finalized. That reuses
  `blocks_unlisted`, so no report format changed, and the draft repeats its survey meanwhile.

A client's message has at most 1 MiB and a block up to 16, so an answer travels in chunks.

## Conflicting replicas

At first, each holder imported from the best replica that it had at that moment, and ignored a replica with another chain. With one replica that had
missed an earlier lossy restore, `test_conflicting_replicas.py` showed two failures: holders imported different chains and one aborted, and a recovery
gave up the current chain without a warning.

| Option, by argument | Verdict |
|---|---|
| A holder imports nothing while its replicas conflict | Each holder may see only one of them |
| Order all chains by view | Views restart in each epoch |
| Holders agree on a chain in two durable phases | They would stay with a lost chain that one holder has accepted, and give up the current one |
| **Holders report the replicas' certificates, and the next survey names one chain** | Chosen. The drafter already hears a quorum, and knows the replicas in `--status-urls`. |

- The drafter names nothing until a release quorum has the certificates of its connected replicas, and every replica in `--status-urls` is among them.
- It names the highest certificate that no holder rules out. Those are of the holders' epoch or end the one before, so epoch and rank order them.
- Every connected replica ends as kept, as `blocks_unlisted`, or in the warning `replica_conflict`. An exhausted replica is asked again after another
  one's blocks, because equal heights do not show equal chains.
- A replica refuses a hand-over below its last certificate, as members do. Otherwise the holders gave it the lost chain's, and it gave that back after the
  next restore.
- The drafter does not verify the reported certificates. A lying holder can cause a warning, as it already could, but no holder imports without a proof.

## What remains

- Holders adopted any valid hand-over without a survey, so a lost chain with a membership change won against a current one without. That is [fixed](lost-handovers.md).
- A lost chain is imported if no restored disk knows its recovery, and no replica with the later chain is connected or listed. Holders that have it abort
  if they meet holders with the later chain, as after a restore from a backup of the lost chain. That includes a minority that imported and was cut off
  before the others had its certificates, if a later draft then finds the later chain.

## Pruned holders

A replica abandoned its chain only after a read quorum had named another hash at one of its heights. Pruning producers can name none, and the
archives alone are no read quorum. Holders that have pruned all its heights now count for the quorum, and the conflict needs more holders than can be
faulty, or most of those that have not pruned.
