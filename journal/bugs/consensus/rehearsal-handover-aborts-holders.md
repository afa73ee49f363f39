# One node of a rehearsal aborted every live holder

**Found by** a model tester of the chain's branches, in 0.3.0. Two earlier known issues had the same cause: an erased holder, and any prover, took a lost chain's hand-over from one peer.

**How it showed.** A backup was restored into a copy of the cluster, which admitted one node. That node later started beside the live cluster. All holders stored its hand-over and aborted with
"both final", and again at every start. A holder with a live key and the copy's disk needed no hand-over: its finality certificate aborted the others.

**Cause.** A hand-over was compared only by rank, which a recovery's view floor always wins. It was synced and pushed on before anything compared it with a header. A certificate that conflicted with a final header was an assertion.

**Fix.** A node [accepts a hand-over](../../decisions/consensus/handover-acceptance.md) only on its own chain's evidence or that of f + 1 holders, and never against its final headers.
`Follower::verify_certificate` treats a certificate that conflicts with a final header as invalid.

**Tests.** `ForeignChainTest`, `FinalityTest.CertificateThatConflictsWithAFinalHeaderIsRefused`, `test_rehearsal.py`, and the two tests of `test_lost_chain.py` that were expected to fail.

**Cost.** No format or message between members changes. A prover or replica enters an epoch with the report of the (f + 1)-th holder instead of the first. A holder or prover that no member accepts any more needs f + 1 bootstrap links instead of one.
If at most f holders have kept a hand-over and the others are restored from earlier backups, those wait for 15 s.

**Still open,** each with an expected failure:

- A validator takes a hand-over above its final height from one upstream.
- A certificate above the final height is adopted before its headers arrive, and the node aborts once they show the fork. Dropping only the fetch would leave the copy's certificate as the node's highest, on which it could vote.
  The fix is to adopt no certificate before its commit tip links to the final header, which changes every catch-up.
