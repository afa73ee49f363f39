# An erased producer discarded downloads of many ids

**Found by** the [soak](../../measurements/limits-on-many-hosts.md#an-hours-soak), in which a producer threw away 8 s of download.

**Cause.** Ids and accounts shared the [allowance](honest-snapshot-source-banned.md), which grew only by a failed download. Ids above it ended the download at its first chunk, and ids just below it ended it among the accounts, near the end.
The producer did return, after one failure for each factor of eight.

**Fix.** Ids no longer count. The first chunk declares their number, the download requires the free space for it, and accepts no more. With over 64 MiB of ids it verifies the state root before the load, as under a raised limit.

A source that declared more ids than fit the disk was also asked again every 10 s, because a lack of space counted against no source. Now it does.

**Test.** `LyingIdSourceTest` requires that the first download is judged by its content, and failed before the fix. `IdCountAboveTheFreeSpaceLeadsToAnotherHolder` passed before too, because the limit ended that download.
After the fix, an erased real producer loaded a snapshot of 84 MB, from about 2.1 million keys, in its first download. That run was not made without the fix.

**Cost.** A liar can fill the disk down to the reserve of 128 MiB in its first download instead of a later one. Over 64 MiB of nonce data and signers still cost a download, because nothing declares their size.
