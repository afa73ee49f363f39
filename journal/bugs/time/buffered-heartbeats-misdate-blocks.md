# Heartbeats that were buffered during a pause counted as current clocks

**Found by** a model tester of the core. After a pause of 70 s, a holder reported exact times as estimates, although all clocks were right.
Its lead was real too: when the leader and, 130 ms later, the other holders were paused for 25 s, the first block after the pause
became final with a timestamp 24 s in the past. That block was empty in both runs.

**Cause.** A clock reading was dated by the arrival of its heartbeat, which says nothing about its time in a socket buffer.

**Fix.** Each heartbeat has the sender's monotonic time, and echoes the last one from each holder. A reading is younger than its echo,
which the receiver measures on its own monotonic clock. It counts only if that is at most 4 s. Detecting local pauses was rejected,
because it misses a paused sender and a stalled link.

**Test.** `PausedHolderTimeTest.BufferedHeartbeatsBackdateNoBlock`.

**Cost.** A heartbeat grows by about 8 bytes for each holder. A started holder's first sample needs a round trip, of under 4 s, to two others.
A suspension that also stops the monotonic clock still looks like a jump of the own wall clock.
