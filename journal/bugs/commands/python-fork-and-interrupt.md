# A forked Python worker hung, and Ctrl-C waited for the timeout

- **Found by:** a model tester of the clients.
- **How it showed:** A child that created its own client blocked for ever when it released the inherited one. A signal's handler ran only after a call had ended.
- **Cause:** `~Client` joined a thread that exists only in the parent. Native calls blocked the main thread, and the exit joined the threads of `send_payments`.
- **Fix:** Only the process that created a client destroys it, and any other gets `RuntimeError` for a call. Each call that waits runs on its own native thread, while the caller polls for signals.
- **Test:** `test_forked_process_pays_with_its_own_client_and_is_refused_the_inherited_one`; `test_signal_ends_a_call_and_the_program_during_an_outage`.
- **Cost:** One thread's start for each call. A child keeps the inherited client's memory and descriptors until it exits.
