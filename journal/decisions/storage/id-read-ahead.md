# Reading pages of ids ahead, and at the disk's own rate

2027-01-10. It follows [the speed of the id store](id-store-speed.md).

## Problem

A holder read a block's pages only once the previous block was executed, so its disk idled during execution, and each block waited for all its reads. By the earlier measurements, a
disk reads a page in 8 µs and a key executes in 2, so the stage was limited to 100,000 keys a second on a disk of 124,000 (calculated). The wait was 40 ms for a block of 5,000.

The limit `id_page_reads_per_second` had a default of 150,000. That was above that disk's rate, and below the rate of pages in the operating system's cache, which count as reads too.

## Read-ahead

`BatchPrefetcher` loads the pages of the oldest pooled batches, which arrive about a block interval before their block. It covers one transaction for each 16 KiB of `id_cache_mib`, so that
no page leaves the cache before its commit, and runs only within a second of a read. A replay has no batches, and does not gain.

Only advising the kernel would need no window, but adds a system call for each page that the operating system has cached.

## The limit

| Option | Verdict |
|---|---|
| A lower default | Wrong for every other disk |
| A budget of the reads divided by the time that blocks wait for them | Not built. It is never below the current rate, so it never binds. A target for that time binds, but then refuses light senders too, whereas credits make them wait briefly. |
| **No limit by default** | Chosen. A block that waits for its pages has not passed the custody stage, so the [credits](../ordering/admission-credits.md) already pace at the measured rate, by the senders' ranks. |

The setting remains for a disk that is shared. `AdmissionFollowsTheMeasuredRateOfPageReads` gives the simulated disks a rate. It replaces an expected failure whose disks took no time, and which
therefore only compared the default with a constant.

## What remains

- The gain is calculated. It was not measured on a disk.
- Retries of paid keys read pages without using credits. Only the verification queue bounds them, so many can slow one producer's blocks.
- A page can be read twice if the commit lags execution by more than the cache holds, as in a replay.
- The protocol thread can still read a page that has left the cache between verification and the state check.
