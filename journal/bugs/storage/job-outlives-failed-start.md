# A failed start crashed a producer that had pruned

**Found by** a model tester of the core. With failing syncs, 2 and 3 of 80 starts ended with SIGSEGV or SIGABRT instead of an error that names the file.

**Cause.** The constructor of `HistoryPruner` submits a job. If a later member of the producer threw `IoError`, the stores were destroyed under that job.

**Fix.** A host starts no job before `run()`, which waits for all jobs before it returns or throws. That covers every constructor of every role.

**Test.** `HostTest.NoJobStartsBeforeRun`. The tester's script now sees no signal in 160 starts.
