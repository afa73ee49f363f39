# A pruning producer stops storing blocks before its disk is full

**Problem.** A node that halts for lack of space [cannot prune](../../bugs/storage/full-producer-never-prunes.md). Producers of equal size fill together, which halts the chain.

| Option | Judgement, from reading; only the last was built |
|---|---|
| Prune in the halted node without the archives | It would delete blocks whose copies nobody has verified |
| Keep a reserve file, and delete it to resume | New blocks take that space again while the archive is still down |
| Run a node that only prunes | It needs the state, the index and the links, and RocksDB can abort on a full disk |
| Delay the block writer while space is low | To the rest of the node this is a stalled disk, which it already survives with bounded memory |

**Decision.** The writer stores the blocks that leave 64 MiB free, and checks again every 100 ms for the others. It stores a part of a commit, because a
backlog can be larger than what one round of pruning frees, and the next round needs those blocks to be final.
