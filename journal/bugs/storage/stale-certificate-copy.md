# A stale certificate copy let a recovery lock less than a receipt

**Found by** a model tester of the operator's tools and a model reviewer.

**How it showed.** The only surviving holder had lost `headers/`, and its `blocks/final-certificate` was older than a receipt. The later blocks looked
pending, so a recovery with `--accept witnesses_missing` did not lock them, and a leader could replace them.

**Cause.** The [copy](../consensus/damaged-header-recovery-fork.md#headers-and-certificates-both-lost) was synced only every 1,024 heights, so a power loss
could take its newest certificates.

**Fix.** It is synced with the headers again, before the holder reports a height as synced.

**Test.** `FinalityCopyTest.OutlivesTheHeaderStore` has three headers again. It had been raised to 1,024, which hid the bug.
On real processes, `strace` showed no sync of the copy after a payment. With the copy from before it, a recovery locked height 3 of 5, although that run
still kept the payment. It now locks 5.

**Cost.** A third `fdatasync` for each sync of the headers, on the path of receipts.
