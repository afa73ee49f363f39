# Mutation testing, and schedules that target consensus

## Problem

A passing fault test means little unless it fails without the rule that it is about. The first attempt
([simulator](simulator.md#can-the-checks-fail)) showed that 200 random seeds saw no safety violation with the lock, the
vote fsync or the restart rule removed.

## Check each signature, not only the outcome

A fork needs a violated rule in a third of the stake, an equivocating leader and a precise partition at once. Two options:

| Option | Result |
|---|---|
| An adversary that steers a mutant into a fork | Not built. It needs one strategy for each rule, and the [model](../../../docs/internals/model.md) already shows those forks. |
| Check the rule at the signature that violates it, and make faults react to consensus messages | Chosen. The three mutants now fail in 7, 24 and 16 of the 24 fixed seeds. |

The checks and the schedules were added together, so the share of each is not measured. The runs stop at the first
violation, so they do not show that a seed would have reached a fork.

A signature can first be sent after a later one, when its first send had no link. The lock check is therefore a relation
between any vote and any Join of a later view, in either order. The restart check is necessary but not sufficient: it sees
that a ballot with some challenge root was sent in the process's lifetime, not that the root covers this challenge. The
margin of K rounds rests on `VotingRulesTest` and the model.

## Substitutions instead of switches

A switch for each rule would put a way to disable safety into shipped code. Substitutions in a copy go stale instead, so
`make test` checks that each matches exactly once. That caught a rewrite of the voting record within five minutes. The full
run of 49 mutations took about 4 minutes with 5 copies and a warm ccache, on a shared VM with a load average near 45.

| Removed | Tests that fail | Fixed seeds of 24 |
|---|---|---|
| Proof check | `ByzantineTest.NothingFinalizesWhileAllProducersForge` | |
| Custody check | `ByzantineTest.WithholdingLeaderGetsNoVoteAndIsReplaced` | |
| Lock | `VotingRulesTest.JoinBaseReachesTheLockAndPrecedesTheView`, `IncidentTest.LaggingLeaderCannotStartBelowTheValidatorsLocks` | 7 |
| Vote fsync | `IncidentTest.PowerLossOfEveryValidatorDirectlyAfterItsVoteKeepsTheVote` | 24 |
| Block fsync | `LoadTest.SingleTransferGetsReceipt` | |
| Restart rule of validators | `VotingRulesTest.RestartedValidatorAbstains`, both `IncidentTest.OldDiskRestored*` | 16 |
| Restart rule for attestations | `CustodyTrackerTest.AttestsNothingBeforeItsChallengeIsCovered` | 19 |
| Restart rule for answers | | 3 |
| Nonce check | `ExecutorTest.RecognizesAResubmissionAfterExpiryAndKeyRotation` | 23 |
| Quorum threshold | `QuorumTest.ExactlyTwoThirdsIsNotAQuorum`, `StakePartitionTest.ExactlyTwoThirdsIsNoQuorum` | |
| Commit only within one view | `FinalityTest.CertificateWhoseJustifyIsFromAnotherViewFinalizesNothing` | |
| Extends last vote; extends justify; one vote for each rank; no vote below a joined view | One `VotingRulesTest` each | |
| Comparison of a proof's context, begin and end | `ProofTest.ValidProofOfAnyOtherStatementDoesNotProveTheExtension` | |
| Custody names the tip | `ProofTest.CustodyMustCertifyTheLastHeader` | |
| Each of 18 statement fields in the signed hash | `ProofTest.SignatureCoversEveryFieldOfTheStatement` | |
| Each of 10 header fields in the hash | `BlockHeaderTest.HashCoversEveryField` | |
| Detection of omitted challenges; their quota exemption | One `ChallengeOmissionTest` each | |

An empty cell means that the seeds were not run for that rule. Two kinds of mutant survived at first:

- **The six context fields.** The test changed a field and expected a rejection, which the context comparison gave before the
  signature was read. A proof of another chain could have been relabelled without a failing test. The test now also uses
  the argument of the changed statement for the true one.
- **The quota exemption.** The flood scenario never filled a producer's quota at the leader, so it did not test what it was
  written for. A leader that drops all reports now stands in for full quotas.

## A leader that omits restart challenges

It could keep a restarted node unready for its whole view, because only stalled rounds were a cause for a view change.

| Option | Why not |
|---|---|
| Suspect the leader when a challenge stays repeated | A lying validator repeats a covered one for ever |
| Each producer requires a certified path for what it forwards | Only two producers see a challenge, and f + 1 must request. A flood also overflows an honest leader's quota. |
| Producers send probe challenges | The leader can omit only the victim's |

Chosen: each producer names one overdue challenge in its status, all repeat those n to the leader outside the quotas, and
each requires a certificate that covers them. A producer that has one passes path and certificate to the one that named it.

The first version failed when the victim's home producers were the leader and a dead one. The validator moved its fallback
before a producer found the challenge overdue. A challenge is now overdue after 600 ms instead of 1.5 s, stays named until it
is served, and a validator gives a new producer 2.5 s.

Limits: a leader that serves only overdue challenges admits about one node for each producer and round trip, and under a flood
the victim waits its turn behind the liars' challenges. A leader that shows a certificate to the victim's producers only after
it is no longer recent is not detected; no fault implements that.

## Review: `overlay_full` is not a rejected message

The checker had stopped counting this error between honest nodes. That is right for a fallback subscription: the message is
valid, the receiver bounds its links on purpose, it does not ban the sender, and the sender tries another upstream. A
validator that finds none still fails `finish()`. But the exemption matched the error code alone, so it would have hidden a
home upstream that refuses its own subscriber. It now applies only if the receiver is not a home upstream of the sender.
