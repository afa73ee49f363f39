# `diagnose` said `healthy` if one request failed

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Behind a proxy with a rate limit, `diagnose` exited with 0 while a holder and a prover were down.
- **Cause:** A failed request for `/v1/absent-members` gave an empty object, which means that nobody is absent. A failed request for a header likewise hid a fork.
- **Fix:** Every request after the status is tried up to four times. Without an answer, the diagnosis has the finding `report_incomplete`, and prefers another producer's report.
- **Test:** `test_diagnosis_with_a_failed_request_is_not_healthy` in `test_status_readers.py`.
- **Cost:** A node that stops between two requests delays the command by 0.75 s.
- **What remains:** A URL that does not even give its status counts as a node that is down, which only the producers report.
