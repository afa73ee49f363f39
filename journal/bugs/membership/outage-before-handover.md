# A membership change prolonged an outage by up to a minute

**Found by** a model tester of the core. Four of seven validators stopped for 64 s while a change was pending. After their return, the epoch ended at once,
and nothing was final for another 16 to 33 s.

**Cause.** A certificate for an epoch's last block carries no process over, so those validators abstained in the next epoch. Its first view has no Join, so it
had to time out, and the new epoch had inherited the timeout that the outage had doubled six times.

**Fix.** Each epoch starts with the configured `progress_timeout_ms`.

**Cost.** A network that needs a longer timeout loses a few views after each change.

**Test.** `ValidatorOutageTest.EpochThatEndsAfterTheOutageDoesNotProlongIt`.
