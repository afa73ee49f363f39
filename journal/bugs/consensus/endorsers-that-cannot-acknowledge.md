# Two stalled holder disks and three restarts halted the chain

**Found by** a model tester of the core, after the [acknowledgements](unreleased-final-blocks.md) were added. The disks of two of seven holders stalled, and three other holders
restarted. No validator did. Nothing finalized for 60 s; with the two killed instead, a receipt took 0.3 s.

**Cause.** An endorsement needs no sync, so the two endorsed every Join. A view with an endorsed Join opens only with acknowledgements that are an endorsement quorum,
and five holders, three of them restarted, are none.

**Fix.** If the previous view's first proposals have a release quorum of acknowledgements but no endorsement quorum, the leader publishes no endorsements. That is safe, because no restarted validator
can then join. If that view gets no view certificate, the next leader publishes them again.

| Rejected | Why |
|---|---|
| Endorse only after a sync | A lying holder can still endorse and then stay silent |
| Publish endorsements only once the Join is late | The halt stays wherever validators are slower than that delay |

**Cost.** One failed view in this case. If restarted validators do need the endorsements, and the silent holders return, one more view can fail.

**Tests.** `SevenProducerRestartTest`.
