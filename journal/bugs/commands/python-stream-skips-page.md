# A Python stream skipped a page if a signal handler raised

- **Found by:** a model tester of the clients.
- **How it showed:** With a `SIGALRM` timeout around `next()`, up to 2,000 credits were omitted, and the cursor passed them.
- **Cause:** The native stream had advanced when CPython ran the handler, before the page was stored. By reading, one outcome could be lost likewise.
- **Fix:** The module keeps a page until the next is requested by its number. The position is one immutable value, which is replaced in the last statement before an outcome is returned. See the [decision](../../decisions/clients/python-tasks.md).
- **Test:** `test_stream_skips_nothing_if_a_signal_handler_raises_inside_it`. `test_threads_that_share_a_stream_get_each_outcome_once` guards the new position, and passed before too.
- **Cost:** A second copy of one page. `stream.cursor` is read-only.
- **What remains:** A handler can raise in the caller's own frame, after `next()` has returned and before its value is stored. No iterator can see that; `outcome.cursor` covers it.
