# On a slow link, a stream with a backlog never delivered

- **Found by:** a model tester of the clients.
- **How it showed:** At 1 Mbit/s, a webhook delivered none of 1,100 credits in 100 s, while it downloaded 12 MB.
- **Cause:** A page had up to 1,024 receipts, and went to one more producer every 1.5 s. The copies shared the link, and none ended within the query's 10 s.
- **Fix:** The timeout of a query for history does not run while data arrives. A stream starts with 32 receipts, and adapts that number to what arrives within one attempt. Suppressing the further attempts, as for blocks, was rejected: on a client that also pays, other traffic would hold the query at a silent producer.
- **Test:** `test_webhook_delivers_a_backlog_over_a_slow_link`.
- **Cost:** A few more round trips at a stream's start. If a round trip alone exceeds 1.5 s, pages stay at 32 receipts.
