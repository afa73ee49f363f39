# A webhook repeated a request that had got 200

- **Found by:** a model tester of incidents.
- **How it showed:** The receiver sent its status at once, and ended the body after `--request-timeout`. The first event was posted for ever.
- **Cause:** Any error of libcurl hid the status, although the body is discarded.
- **Fix:** A final status counts, whatever follows it.
- **Test:** `test_status_counts_although_the_body_of_its_response_times_out`.
- **Cost:** None. The delivery still waits for the body until its timeout.
