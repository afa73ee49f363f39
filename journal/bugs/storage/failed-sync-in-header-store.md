# Headers of a failed sync were reported as durable

**Found.** A model reviewer suspected it from [the block log's note](../../decisions/storage/block-log.md#readable-is-not-durable) that the header store only syncs at open.
The simulated disk could not show it: its failed sync left the writes pending. It now has `crash_after_failed_sync()`, after which they are readable
but never written, as on Linux. The store then reported height 3, and had height 1 after a power loss. The hand-over store had the same fault, with epochs 2 and 1.

| Option | Cost | Result |
|---|---|---|
| Write the newest segment again at each start | Up to 7 MiB of writes, over records that were confirmed, and space on a copy-on-write file system | Rejected |
| Append the last commit again, as the block log does | Headers have fixed offsets, and no record says what was synced before it | Not possible without a new format |
| Evict the files from the page cache before the scan | A start reads up to 7 MiB from the disk | Chosen |

The pages of a failed sync are clean, so `POSIX_FADV_DONTNEED` drops them, and the scan sees what a power loss would leave. Dirty pages stay, and the
sync that ends the scan writes them. The invariant is that a start reports only what it has read from the disk or synced itself.

**Test.** `HeightAfterAFailedSyncSurvivesAPowerLoss` and `EpochAfterAFailedSyncSurvivesAPowerLoss` failed before the change. They use the simulated disk;
no real device with failing writes was tried.
