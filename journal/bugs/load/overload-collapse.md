# A throttled sender's backlog collapsed an overloaded cluster

**Found by** a model reviewer of the fault tests, who ran `OverloadTest.SaturatedProtocolThreadsCauseNoCollapse` on other seeds. After
[receipts began to wait for three copies](../consensus/receipt-without-three-copies.md), its default seed failed too.

**How it showed.** Goodput fell to 2,041 of 4,000 transfers a second, with 5 view changes and 146,553 resends for 55,900 transfers.

**Cause.** A trace of the client's batches showed bursts of 3,000 transfers in 200 ms to one producer, whose share was 100. The producer
went silent, and was replaced as leader. The bursts had two sources:

- A throttled sender's window doubled every 100 ms, but a producer refuses only after 300 ms.
- A producer that had refused nothing had no window, so a failover gave it the whole backlog.

**Fix.** A window grows by at most an eighth plus 8. At another producer, it starts at the size of the sender's largest one.

| Attempt | Seeds with a view change |
|---|---|
| Do not abandon a silent producer under overload | 4 of 6. Abandoning followed the bursts, and did not start them. Dropped. |
| Growth of a quarter plus 4 | 2 of 6 |
| Growth of an eighth plus 8 | 1 of 6 |
| Also a window at every producer | 0 of 5, on seeds that had one in an earlier attempt. Goodput was 3,633 to 3,980. |

**Tests.** `SenderThrottlesTest`. The overload tests now also require that the view does not change.

**Cost.** A bulk sender takes freed capacity more slowly: its window triples in a second.

**Open.** Saturated uplinks and real saturated disks were not examined.
