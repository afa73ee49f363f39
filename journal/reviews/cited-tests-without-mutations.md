# Cited tests that no mutation named

By a model that wrote none of these tests. [The promises](../../docs/reference/promises.md) cited 71 C++ tests that no mutation named. No product bug was found.

| Result | Tests |
|---|---|
| Seen to fail without a rule, unchanged | 62 |
| Weak; strengthened, and then seen to fail | 5 |
| Fail only without two rules; the page now cites another test, which was seen to fail | 4 |
| Not reached | 0 |

That took 63 new mutations, and more tests for 9 existing ones. Every C++ test on the page is now named by a mutation. The cluster tests were not examined.

## Method

One build had all mutations behind an environment variable, and each run enabled one, so each failure has one cause. Each failure's message was read.
The committed substitutions were then compiled, and seven whose text had changed were run again. `run_mutations.py` itself was not run on them.

## Weak tests

| Test | Why it passed without its rule | Now |
|---|---|---|
| `IncidentTest.FetchFailsOverWhenAllSignersButOneAreSilent` | It made no block request. The fetcher crashed before the former leader attested again, so finality stalled. | It waits for readiness first, and asserts the missed blocks, the requests and the leader. |
| `HandoverScenarioTest.AllProducersTogetherCannotForgeAHandover` | The forged hand-over conflicted with final headers and later certificates, so it was rejected without a check of its certificate. | Its height and view exceed the chain's. The test also checks a validator that gets the signed forgery. |
| `HandoverScenarioTest.RevokedProvingKeyProvesNothing` | With a verifier that accepts the revoked key, all validators voted. Holders rejected the state root by execution, and the checker shares that verifier. | It asserts that validators received forged proposals, and that none voted. |
| `ProvingJobTest.CrashAtEveryJobTransitionStrandsNoJob` | A view change proved each stranded job within the timeout. | The view must stay unless the leader crashed. |
| `LongTailTest.FullTailIsRolledBackAcrossPowerLosses` | Each restart discarded the rolled-back state, so a rollback that reverted nothing passed. | A fifth round continues without a crash. |

## Tests with two sufficient rules

They stay in the suite. Each was seen to fail with both rules removed.

| Test | Rules | Cited instead |
|---|---|---|
| `HandoverRollbackTest.ReceiptOfTheNextEpochIsKept` | The sync before a hand-over, and acknowledgements | `NextEpochWaitsForAReleaseQuorumOfThePreviousOne` |
| `StaleProducerTest.IsolatedProducerIsNotReadyUntilItHasCaughtUp` | The expiry of freshness, and the detection of isolation | `MessagesThatWaitedDuringAPauseDoNotMakeAProducerReady` |
| `StaleMinorityTest.TwoIsolatedProducersDoNotConfirmEachOther` | The majority for freshness, and the detection of isolation | The new `ThreeIsolatedProducersDoNotConfirmEachOther` |
| `BranchTest.LostHeadOfALongerBranchDoesNotSelectTheLostChain` | The search for unlisted runs, and the coverage check | `LostHeadTest.LowerBranchNeedsAChoice` |

## What the failures do not show

A test that fails without one rule may still miss another part of its promise. These are known:

| Test | Fails without | Still passes without |
|---|---|---|
| `ByzantineTest.AllProducersEquivocateWithoutForkAndLeaveSignedEvidence` | The stored evidence | One vote for each rank, or with a quorum of half of the stake |
| `IncidentTest.TwinLeadersSplitTheVotersAndFinalityResumes` | The timeout of a view without a certificate | The same two rules, or one incarnation for each view |
| `ShardingTest.ReplacingEveryDiskInTurnKeepsEightCopies` | The restoration of blocks | The wait for the history before readiness |
| `ShardingTest.RemoteReadsFailOverFromLyingAndSilentHolders` | The failover, or the check of a chunk's root | The check of a whole block's descriptor, which the fault does not forge |
| `CurrentReadTest.HalfOfTheHoldersServeNoStaleState` | Any confirmation | The size of the read quorum, because the producer catches up meanwhile |
| `EightHolderReadTest.TwoLiarsDoNotConfirmAProducerThatMissedAHandover` | The size of the release quorum | The signer count of an epoch's last block |
| `TransactionKindsTest.SnapshotSyncRejectsAnInventedSupply` | The registry in the state root | The download's own check, which the load of the snapshot repeats |

Both `ValidatorTrafficTest` tests fail in the simulator's check of a validator's links, before their own assertions.
