# A replaying producer was elected, and proved final blocks again

Found by a model tester of the system's limits, in 0.3.0.

**Symptom.** After a restart of all producers, the one that led took over 120 leases of final blocks, and served after 47 to 70 s instead of 6 to 10. After a restart of one,
a pause of the leader elected it, which cost a second view change.

**Cause.** The pacemaker knew only whether a candidate was live or stopping. The proving pipeline took the *replayed* height for the final one, so it leased old blocks, and each witness
moved the state tree back by up to 500,000 transfers.

**Fix.** Two invariants:

- A block at or below the stored finality certificate counts as proven. It is not leased, probed, merged or proposed, and a lease of it is dropped.
- A producer whose state tree is over 100 blocks below the final height reports the flag of a stopping one. It is skipped, and replaced if it leads, as long as any other candidate can lead.
  Otherwise the next *live* candidate leads; before, that case chose the next view, even of a dead producer.

`is_replaying()` was the obvious signal, but it also holds for a working leader whose index or disk lags, and would have changed views under overload. A leader commits every block that it proposes, so its committed height is never below the final one.

**Tests.** `ReplayingLeaderTest`. Without the fix the replaying producer led, and the restart proved 412 segments against a limit of 40.
Both of the tester's scripts pass: the restart took 0.8 times the control's time, and the pause cost one view change.

**Cost.** No format changes: earlier producers read the flag as before. After a restart of all producers, the first that has caught up takes the lead, which is one more view change.

**Still open.** A follower can blame the leader for its own lag, or for a commit queue that all have.
