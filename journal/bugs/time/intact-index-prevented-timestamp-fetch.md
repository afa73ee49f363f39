# A holder with an intact index never fetched lost timestamps

**Found by** a model tester of the storage fixes. All archives lost old blocks, or one header. They refused all statements for the 70 s
observed, although four pruning producers knew the timestamps (4 of 4 runs). So did a producer with a new disk, which asks only archives.

**Cause.** `TimestampExchange::update` looked for a loss only if the outcome index had a gap.

**Fix.** Every holder checks every 10 s whether it can date its final block. Without an index gap, it fetches after the second failed check,
because a repair of the headers has proofs, and the fetch has none.

**Test.** `ArchiveWithAnIntactIndexFetchesTheTimestamps`.
