# The last changes of tests in 0.4.0, and five arguments that no fix exists

By a model reviewer who wrote none of the changes. I read the diffs, and ran only the two items marked **Run**.

## Changed tests

| Change | Verdict |
|---|---|
| Four cases of `NoSeedCollapses` became expected failures | **Weaker; tightened.** The marker is right for an [open bug](../bugs/load/global-overload-exceeds-collapse-limits.md), and keeps the limits and seeds. But it covers one conjunction, and all four cases had three wider limits beside it, so seven limits that they met were no longer asserted. Each now widens only what it misses, and the goodput is 74%, not 70%. **Run:** all four pass. Two of them, the uplink cases, met the limits in 0.3.0. Only totals over seeds suggest that this is no regression. |
| `FetchFailsOverWhenAllSignersButOneAreSilent`, `RevokedProvingKeyProvesNothing`, `CrashAtEveryJobTransitionStrandsNoJob`, `FullTailIsRolledBackAcrossPowerLosses`, `LowerBranchNeedsAChoice` | Stricter: added assertions, a wait that makes the fault effective, and a fifth round |
| `AllProducersTogetherCannotForgeAHandover`, and the fault `forge-handover` | Stricter for the signature check. The fault no longer forges a hand-over at an already final height. **Run:** the history checker held for 40 s with seed 1 and `--faults change-stake:validator,forge-handover:follower`. Two honest producers logged `quorum_signature_invalid`. The third got the unsigned form, which a conflict check still rejects first. |
| `378b64e5` | As strict or stricter. No assertion is removed, the change injector observes more blocks, and the mutation runner also selects parameterized tests. Three mutations name other tests; the former ones remain. So no mutation shows that `RetiredKeysFinalizeNothingAfterTheirEpoch` or `BranchesOfOneGenerationNeedAChoice` can fail. |
| `NewReplicaCatchesUpPastAHeaderThatNoNodeHas` | Stricter: 30 s and 4 live sources again |
| The tests of future view floors | As strict as before the undone change. `KeptAccountIsRetiredAfterAFutureViewFloor` has a closer floor, which is harder. One removed test asserted the removed margin. The other, `...WithoutAGeneration`, was an expected failure of the bug that keeps its other marker; that variant has no test now. |
| `test_formatted_number_in_an_id_is_not_paid_again_from_the_csv_export`, `StartWithoutAHeadNeedsAChoiceAfterAFailureAtAnyWrite`, `test_pruned_history_is_served_by_archives`, the due time in `controls.test.ts` | Stricter: only added runs and assertions |

## Arguments

None proves that no fix of any kind exists.

| Argument | Verdict |
|---|---|
| [Cosigned debits without an id](../decisions/clients/used-keys-prove-own-entries.md#what-remains) | **A proof under its premises:** one producer, a client that sees only its account, no entry count, and today's state commitment. Both histories give the same leaf. It says nothing about a token that reads all outcomes, or about an entry count for every wallet. |
| [The flood before a token](../bugs/api/flood-evicts-authenticated-clients.md) | **A proof under its premises:** bounded connections, an unbounded flood from the client's address, and a token that arrives after the connection is accepted. Any policy then drops or refuses some honest client. An earlier credential would shorten the interval, and none was tried. The test asks for less: refusing the newest connection would pass it, and lock clients out. |
| [A cosigner's key](../bugs/sdk/sdk-cosigner-key-unchecked.md) | **No proof.** It shows only that a client cannot refuse selectively with today's answers. A general refusal ended the double payment at a cost in availability, and a check in the producer was not built. One attempt was rejected. |
| [Hand-overs in receipts](../decisions/clients/self-contained-receipts.md) | **No proof.** It holds for an offline verifier with only the genesis and today's certificates. The test pins a checkpoint, where a short file is possible. The attempt edited a file and changed no code. That deltas are most of the 1.7 MB is inferred from another cluster, whose deltas had 515 bytes each. It is a design decision. |
| [A lying validator's lock](../bugs/consensus/lying-validator-locks-order-tip.md) | **No proof.** It holds for today's reports: a lie and a lone honest witness look the same. It names an exact fix, evidence in each report, which was not tried because of its cost. |
