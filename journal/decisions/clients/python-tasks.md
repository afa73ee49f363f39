# Python's blocking calls run as native tasks

A native call that blocks the main thread delays signal handlers, and CPython then runs them where the call's result is lost. That [skipped credits](../../bugs/commands/python-stream-skips-page.md).

| Option | Verdict |
|---|---|
| Block signals during a call | Ctrl-C waits for the timeout, and `signal.pthread_sigmask` does not stop a handler that another thread's signal has scheduled |
| Make every wait of the C++ client cancellable | It touches each blocking call of the library, for one binding |
| Python threads | An executor joins them at the exit, which is the same wait |
| **A detached native thread, whose caller polls `PyErr_CheckSignals`** | One class, which is also the one place that checks for a fork |

An abandoned payment continues, which is what the status `unknown` already allows. An abandoned read of a stream is the one that the next call waits for, so short timeouts still make progress.
