# Downloads that account for every object, and unreadable header pages

A model tester who wrote none of the changes ran the real programs against MinIO.

| Tried | Result |
|---|---|
| 80 downloads under load, from two stores, one of them slow; two shippers, killed 36 times. Release 0.3.0 wrote the stores of 53. | None failed, or ended below a reported `shipped_height`. 8 warned of a gap. |
| 6 restores in those runs, followed by more shipping to the same buckets | All 35 sampled payments kept their heights, and each audit passed. |
| A lost head and runs, over an opening and a payment to it, one hand-over, or two | Every payment was restored. The first needed a receipt, the second refused one of the later epoch, and the third needed a second draft for the added validators. |
| A restarted shipper's first step between a download's two listings | [Refused](../bugs/backup/live-download-refused-a-new-run.md); fixed |
| 20 starts of a holder or validator with the first or last pages of both header files unreadable, 4 of them with `replacements` too | All became ready and followed the chain. 3 of 5 backups of such a holder took 25 s and reported that they were incomplete. |
| An erased holder, and a snapshot of 96 MB with ids, a reservation, a freeze, an entry count and a recovery wallet | Loaded from the first download |

After the fix, another 77 such downloads, with 21 kills and 3 restores, succeeded. The checks of state files and of 0.1.0's certificates were only read.

## Blocks behind a gap

A `complete` download can lack shipped payments. After the deletion of the newest head, its runs and block 4, one ended at height 3 and omitted the shipped blocks 5 and 6, with a warning.

No download can restore them, because block 4 is gone, so only the label is wrong. Nor can it correct the label: the same objects remain if a shipper dies before its upload of block 4 ends.
A refusal would have failed the 8 ordinary downloads above. Serial uploads would limit shipping to one block for each round trip, change no existing store, and still not show a store that has lost its last blocks too.
A recovery with the receipt of an omitted payment stopped with `block_data_missing`. `DownloadWithoutShippedBlocksIsNotComplete` is the expected failure.

## Changed tests

- `StartWithoutAHeadNeedsAChoiceAfterAFailureAtAnyWrite` is right. After one to three writes, the store equals one that has lost a shipped start's head and marker, so the earlier expectation required that loss to pass.
  It still checks the height at every write, but accepted any error that named the head. It now requires `history_forked`.
- `BadSectorsAtTheStartOfBothFilesAreNotFatal` and `LyingIdSourceTest` keep every assertion, and add some.
