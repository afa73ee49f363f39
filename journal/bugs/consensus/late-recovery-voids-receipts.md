# A late recovery, or a rehearsal's, started a generation on a healthy chain

**Found by** two model testers, of recorded histories and of earlier leads, in 0.3.0.

**How it showed.** A halt ended by itself between the draft and `recovery apply`, or a drill's file was applied to the live chain. The command succeeded. Clients then took every block since the draft for lost, and
the wallets of those blocks were retired.

**Cause.** The start fixes its lock and its retired range at the draft. A holder adopted any signed start with a higher number. A recovery's lock was not compared with the chain either, so one from a copy aborted every node.

**Fix.** A holder answers a client with `RecoveryRefusal` if the chain was halted at the draft and has finalized a block above the kept tip, or if the start's lock or kept tip conflicts with a final header.
One that has caught up adopts no start whose kept tip it lacks. Every node ignores a recovery whose lock conflicts with its final headers.

Holders at different heights disagree on these checks, so at first they took any start from a peer. `test_rehearsal.py` showed that to be wrong: a holder with the copy's disk has the start pending during its replay, and sent it to the live holders.
An outdated start now needs f + 1 peers. Validators get a recovery only once a release quorum has its start, so every start that they require still reaches all holders.

A lagging holder would adopt what the others refuse, and stay pending. So `apply` first sends the start without its signatures,
and sends those only once a release quorum has answered and no holder has refused.

**Tests.** `LateRecoveryTest`, the last two cases of `ForeignChainTest`, and `test_rehearsal.py`.

**Cost.** `apply` takes one more round trip. There is one new message, to clients only; an earlier command cannot decode it, and fails with `cluster_unreachable`. One holder can make `apply` fail, as it can `draft`, and the error names it.
A draft with `--declare-loss` must be repeated if a leader change drops its kept tip.

**Not done.** Naming the holders' processes in the start needs a new format. `apply` cannot survey again instead, because it has no key. So a client that skips the first step can still give the signed start to a holder that lags. That one is then not ready until its disk is replaced, and f + 1 of them pass the start on.
