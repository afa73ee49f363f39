# Test of linked certificates, the rule of two senders and the replica import

A model tester who wrote none of the change ran real processes on a loaded machine.

| Tried | Result |
|---|---|
| A relay, a validator, an aggregator and a replica killed, paused or erased for up to 25 s and 4 epochs: 19 times, 7 of them in a cluster that switched from 0.3.0, and 5 under load on home links | All caught up within 2 s |
| The same nodes paused for 35,000 heights, past pruned headers, and then erased; once | Validators took up to 15 s and 3 s, the replica 26 s and 11 s. Not compared with 0.3.0. From reading, certificates that were queued during a pause make the chain count as running, which delays the skip by up to 15 s. |
| One configured endpoint after all holders and relays were replaced, for an absent, an empty and a new validator | They voted within 6 s, but [never across an activation](../bugs/consensus/single-endpoint-stopped-at-an-activation.md). After the fix, within 22 s. |
| A restore with one surviving validator, on both releases | [A second restore was needed](../bugs/consensus/restored-holders-stored-lost-headers.md); fixed |
| After that fix, 12 restores with surviving replicas, stores or validators | All resumed without a second restore. One lost a confirmed block that neither replica had finalized, after `--accept witnesses_missing`. |
| Reading the bootstrap timeout | [It slowed clients](../bugs/consensus/clients-kept-outdated-endpoints.md); fixed |

The second recovery, the backup without uncertified blocks, and the replicas' new reasons to sync again were only read.

## Altered tests

- As strict or stricter: the former expected failures, the two tests of conflicting certificates, and `test_repeated_restore.py`. `test_lost_chain.py` changed only its set-up.
- `NewLeaderRetriesWithTheValidatorsLock` has the same checks and deadline.
- `UnknownKeyWaitsForItsAdmissionAtAConfiguredEndpoint` had stopped covering a single configured endpoint. It covers one again.
- The import with surviving validators checked only one holder's final height before the survey. It checks the headers of all four again.
