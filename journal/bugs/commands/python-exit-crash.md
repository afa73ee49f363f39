# A Python program crashed at its exit after an interrupted call

- **Found by:** a model developer of the SDK, in one run of `test_signal_ends_a_call_and_the_program_during_an_outage`. No release has the bug, which came with [interruptible calls](python-fork-and-interrupt.md).
- **How it showed:** The program ended with SIGSEGV. Seven runs under gdb did not repeat it, because `exit()` normally takes too little time. With an exit handler that sleeps for 1 s, 6 of 6 runs crashed, and 0 of 6 without it. The original crash left no backtrace.
- **Cause:** An interrupted call continued on a detached thread, which kept its client's threads running too. `exit()` destroyed the static objects meanwhile. Both backtraces were in the freed cache of `hash_to_curve`, on the protocol thread. The signing tables and OpenSSL's state had the same risk, as did any client that a daemon thread referred to.
- **Fix:** No thread runs the module's code during `exit()`. After the interpreter's finalization, `NativeThreads` stops every client through `ClientOptions::stop_token`, joins every call's thread, and waits for the calls that daemon threads make without the interpreter's lock. A name look-up stays detached, and owns what it uses.
- **Rejected:** Leaking the static objects does not cover OpenSSL, whose exit handler `hashlib` may already have registered. `_exit()` would skip the handlers of other libraries.
- **Test:** `test_no_native_thread_runs_while_the_program_destroys_its_static_objects`. Without the fix, its program died with SIGSEGV.
- **Cost:** The exit waits for the running computation of each call, and up to 50 ms more. A call that is blocked in reading a key file delays the exit until the read returns. A waiting call of the C++ client wakes every 50 ms.
