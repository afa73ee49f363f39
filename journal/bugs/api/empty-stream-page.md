# The stream returned an empty page before its end

Found by model testers of the recorded history and of the API.

After 4,096 blocks without an outcome, which is 2.3 idle hours, `GET /v1/outcomes` returned an empty page although a later transfer
was final. An empty page means that the stream has reached `finalized_height`, so a reconciliation could stop there.

One query reads at most 4,096 blocks, and the HTTP handler returned its page because the default `timeout_ms` of 0 had passed.
The handler now continues, whatever the timeout, until it has an outcome or has passed `finalized_height`. The binary
`OutcomesQuery` is unchanged: its client compares `next_position` with `finalized_height`.

The further queries would have been refused under a small quota, so [that fault](quota-refuses-own-request.md) was fixed too.

Test: `HttpApiTest.StreamContinuesPastAPageOfEmptyBlocks`.

Cost: one request reads the headers of the whole idle period, in queries of 4,096.
