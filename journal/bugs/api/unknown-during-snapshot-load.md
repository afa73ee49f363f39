# A producer called a paid transfer unknown while it loaded a snapshot

Found by a model tester of the recorded history.

A resubmission whose `timeout_ms` ended during the load of a snapshot got `unknown`, with a `finalized_height` that covered its
receipt.

During the load, the executor has the finalized height but no accounts, and the HTTP handler read the nonce from it without checking
that the producer was ready. A producer that is not ready now refuses as `not_ready` each row that it would have called `unknown`.

Test: `HttpApiTest.TimeoutReportsNoUnknownStatusWhileTheProducerReplacesItsState`.

Cost: none. A client resubmits after either answer.
