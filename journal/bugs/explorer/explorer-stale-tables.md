# The validators and the latest blocks looked live when they were not

- **Found by:** a model reviewer of the explorer.
- **How it showed:** The validators' table never changed, and neither table was marked with the producer down. In a halt, the absent validators came last, at 100%.
- **Cause:** The look-up requested no refresh, and the dashboard returned before it reached the blocks. The order used `absent_ms`, which by design does not grow in a halt.
- **Fix:** The table is refreshed like an account, and so gets the same mark. The blocks are marked in every poll that does not update them. `/v1/members` has `is_online`, which is a column and decides the order.
- **Test:** `explorer-states.test.ts`: "the validators follow a halt".
- **Cost:** An open table requests `/v1/members` every second.
