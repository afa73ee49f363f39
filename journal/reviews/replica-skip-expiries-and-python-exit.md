# The fixes of the replica's skip, the pacing of expiries and the Python exit

By a model tester who wrote none of the changes, in about ten minutes on a loaded machine.

| Change | Tried | Result |
|---|---|---|
| Skip past a lost header | Three real clusters of over 8,400 blocks, each with two stopped replicas and an empty one | One [open bug](../bugs/storage/replica-stopped-inside-lost-headers.md), in both runs with its trigger. The other 7 replicas served. In the one run that compared balances, two replicas matched a holder in 20 of 20 accounts. |
| Wrong chain after a skip | Read only | The skip needs a certificate, and the holders' confirmation of both ends of the gap. No test with a lost chain covers it. |
| Timestamps and id pages | Read; ran `test_replica_needs_a_token_for_all_accounts` and `HolderServesTheRepairOfIdPages` | Both requests need a subscription, whose token must cover all accounts. Not sent with a narrower token. |
| Expiries | Read; ran `ExpiryBurstTest` | No finding. Not tried on real processes. |
| Python exit | 20 programs with a slow exit handler, 6 of them during a halt: streams, client creation, look-ups and 30,000 payments on daemon threads, a signal, a fork, a payment in `atexit` | No SIGSEGV and no hang. 19 exited with 0. One died of its own SIGALRM, probably because its call ended first and Python had reset the handler. |

## Altered tests, by reading

- **As strict or stricter:** `NewReplicaCatchesUpPastAHeaderThatNoNodeHas`, `ProversMeetTheGoalsWithOtherSeeds`, `SecondRecoveryReplacesAStartWhoseKeptBlockIsGone`, `LargeSnapshotIsJudgedByItsContent`,
  `CustodyDoesNotKeepAPaymentToARetiredAccount` (its old body remains), `HoldersImportItsBlocksOnceTheyAreSurveyed` and `test_erased_holder_downloads_the_ids`.
- **No line removed:** `DiskWithManyBadSectorsIsFatal`, `StartFailsIfBadSectorsHideTheFinalHeight` and `test_missing_history_is_refused`.
- **Changed seeds, accepted:** `LongStallsCauseNoRefusalWithAnySeed` and `MissedPeakTargetTest` search for a known failure, and now start at a seed that shows it. The skipped seeds lose their side assertions, which CI never ran.
- **Looser, accepted as an open bug:** `ThrottledDomainTest` has a hard limit of 2.5 s instead of 2 s. The old case missed 2 s outside CI, and that target is now an expected failure in CI.
