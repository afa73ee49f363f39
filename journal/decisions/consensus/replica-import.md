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

## What remains

A replica with a chain that an earlier recovery gave up can be imported if no restored disk knows that recovery. If a holder with the later chain then
returns, the importing holders abort, as they would after a restore from a backup of the lost chain.

## Pruned holders

A replica abandoned its chain only after a read quorum had named another hash at one of its heights. Pruning producers can name none, and the
archives alone are no read quorum. Holders that have pruned all its heights now count for the quorum, and the conflict needs more holders than can be
faulty, or most of those that have not pruned.
