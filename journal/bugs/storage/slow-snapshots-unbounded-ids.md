# Nothing bounded the ids behind a slow snapshot

**Found by** the [peak with random keys](../../measurements/peak-with-random-keys.md): snapshots were 42 to 110 s apart, a killed producer needed 94 s, and producers grew to 10.8 GiB.

**Cause.** Only a snapshot moves ids to pages, and its interval was no limit. The pause after one lasted up to 80 s whatever was finalized meanwhile, and each of about 3,000 chunks could yield to the block log for 2 s.

**Fix.** A snapshot is *overdue* once two intervals, and enough keys for `id_buffer_mib`, have been finalized since the last one started. With 40 million wallets that is 8 million keys, or 53 s at peak.
Then the pause ends, and a running write stops yielding. At twice that, the holder finalizes nothing until its write ends, so its backlog reaches the credits.

**Test.** `IdsBehindAStalledSnapshotAreBounded`. The end of the pause has no test, and the peak was not run again.

**Cost.** Above about 100,000 random keys a second, holders write for more than a quarter of the time, which [raised the p99](../../decisions/storage/catch-up-under-load.md) on a shared disk.
A holder whose write stalls falls behind instead of growing. While two of four did, payments stopped.

**What still does not level off**, all calculated. `FlushedIdsOfManyWalletsFitTheIdBuffer` is expected to fail for the first.

| Memory | Growth | A bound needs |
|---|---|---|
| The first node of each wallet that has a key | 112 to 160 bytes, so up to 6.4 GB for 40 million wallets | A paged table of roots |
| Branches and bucket headers | 3 to 5 bytes for each key, or up to 2.7 GB for an hour of the peak | Paged inner nodes, and so another snapshot format |

**Why the largest producer had 2.2 GiB more than the mean.** I guessed the index's backlog, which may reach 2.3 GB. One run of four producers, with 14,000 random keys a second and one producer running 15% of the time, did not support that.
After 2 million keys the slow one had 572 MiB and a normal one 298. Its index was at most 1,500 behind, but it had up to 105,000 executed transactions unfinalized, and 22,000 pooled.
Both are bounded, at the peak by 1.4 and 1.3 GB (calculated). I left them, because a shorter tail would shrink the replay's groups.
