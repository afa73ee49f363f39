# Requests to object stores had a fixed timeout, and were neither repeated nor cancelled

**Found by** model testers of restores and of public incident reports.

| Symptom | Cause | Fix |
|---|---|---|
| One stalled response ended `download`, which then started from nothing | A timeout skipped all attempts; the output had to be empty | The command retries with longer timeouts. A repetition keeps the intact blocks of its branch. |
| At 5 Mbit/s a snapshot never shipped | 20 s for a whole request | Only a lack of progress times out |
| `download` exited with 0 without the snapshot | Any failure counted as damage | A store's failure fails the command |
| Hung stores delayed a stop and an activation | The node waited for running requests | The host cancels them before it waits for jobs |
| Holders that started during an outage never used the stores | At height 0 the shipper sent no request, and readers skip an unreachable store | The shipper probes such a store |

libcurl's low-speed limit does not suit uploads: it sees no progress while socket buffers drain. So an upload gets one more second for each 32 KiB that it has sent.
The AWS SDKs' documentation lists `RequestTimeout` as transient. It comes with status 400, and is now retried too.

The first version of the cancellation also ran in the host's destructor, without a node, so a failed start crashed. `StoredFormatTest` showed it.

**Tests.** `ObjectTransferTest`, `DownloadTest.RepetitionReusesTheBlocksOfAnInterruptedDownload`, `DownloadTest.StoreFailureDoesNotOmitTheSnapshot`, `ShippingTest.UnreachableStoreIsProbedAtHeightZero`.

**Cost.** The upload of a snapshot part to a hung store fails only after 260 s. A repeated download fetches the headers and the snapshot again.
