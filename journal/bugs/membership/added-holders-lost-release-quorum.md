# Adding dead holders stopped all receipts for good

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** A change added three holders that never ran to five that did. Eight need a release quorum of six, so no receipt, read or
further change was possible.

**Cause.** The continuity rules covered only the custody policy.

**Fix.** The holders that stay must form the next release and read quorums. The `membership` commands refuse any other change as
`membership_change_unsafe`. Holders refuse it as `not_ready`, and neither order nor attest it. The review has `release_lost` and `release_marginal`.

It is no rule of execution. That would take a new rules version, and since the leader names a block's version, the holders' check would
be needed anyway. Stored blocks and hand-overs are therefore unaffected.

**Tests.** `HolderAdditionTest`, with an honest and a faulty leader, and `ChangeTest.HoldersThatStayMustFormTheReleaseAndReadQuorums`.

**Cost.** Five holders grow by at most two in one change.
