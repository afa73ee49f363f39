# Failing pages, full buffers and the read budget of the id store

Four expected failures and one suspicion about the [id store](id-store.md). Nothing here was timed.

## A page that fails after its prefetch

The executor and the committer read a page again if the cache had dropped it, and the exception ended the process.

| Option | Verdict |
|---|---|
| Pin the pages of the tail | Rejected. A backlog of a million random keys takes 4 GB, and a snapshot replaces pinned pages by others. |
| Catch the exception in the executor | Rejected. Undoing `enable_ids` reads an id too, so the rollback after the failure could fail halfway. |
| Copy the 16 bytes of states that a block names, and keep them until it is final | Chosen for the executor, which then cannot fail. It also takes the walks of the trie off the protocol thread. |
| Skip all of the committer's calls after a failure, until the state is replaced | Chosen for the committer, which needs whole pages. Queries get `not_ready`. |

A copy goes stale: the store can finalize a key after the copy was taken, and the executor used to forget a change as soon as the store had it. That would pay the
key twice. So the store counts a height as settled only if no older copy exists.

## Buffers that cannot be flushed

A count of buffered bytes against a ceiling needs the largest legitimate snapshot interval, which depends on the accounts and the settings. The chosen rule needs no
count: a flush that is abandoned above `id_buffer_mib` marks the store as full, and the next complete one clears the mark. Memory is then within two intervals of
the limit. Refused keys no longer advance the interval, so a full store requests snapshots by itself.

A holder still executes what other producers admit. If only its disk is full, its buffers grow until the block log, which takes more bytes a key, fills that disk.

## Reads of uncached pages

| Option | Verdict |
|---|---|
| Limit each producer's admitted keys | Rejected. Every holder reads the page of every key, so the limit would be wrong by the number of producers in use. |
| Bound the queue of reads | Rejected. It sees only the own lane's reads, which are a small part. |
| Compare all of the holder's reads with a rate | Chosen. A client's threshold falls with its recent reads, so the heaviest is refused first. |

The default of 150,000/s is what one virtual disk served. The test took 30,000/s as the store's rate, and now sets that.

## Combining intact pages

Snapshots of different holders have different heights, so a peer's copy of a bucket need not have the local hash.

| Option | Verdict |
|---|---|
| Replay the older snapshot up to the newer one | Rejected. It needs the damaged page of the older one. |
| Apply or undo only the ids of the blocks in between | Chosen. The outcome index says which transactions used their attempt. A state is set once, so order is irrelevant, and the bucket's hash verifies the result. |

The repair runs only if replay has stalled and no untried snapshot is on offer. It could also replace most downloads after one bad page; that was not built.

## Memory and the protocol thread

| Suspicion | Finding |
|---|---|
| Replayed ids stay in memory | True: nothing advanced the store of the results' replayer. It now flushes to scratch files, like the audit. |
| A single look-up reads a page on the protocol thread | True. It now waits in a fair queue for its page. |
| The directory stays in memory | True, and by design: about 250 bytes a bucket. |

Three rarer paths can still read a page on the protocol thread: a key whose page has left the cache since its prefetch, a later attempt of a failed id, and the rows of
an HTTP batch that has timed out. The last two [were fixed later](../../bugs/storage/protocol-thread-read-id-pages.md).
