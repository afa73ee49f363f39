# Review of the tests that changed after `72f63fe7`

**By** a model reviewer who wrote none of the changes. It read the changes to existing tests up to `19ea3b27`, and built and ran nothing.
The repairs are proposals; it reviewed none that followed.

## Weaker

| Test | Finding | Repair |
|---|---|---|
| `test_replacing_every_disk_under_load_keeps_three_copies`, not edited | It counts copies up to a validator's `finalized_height`, which now lags by about 1 s. The newest blocks are unchecked. The check of forged proofs in `test_leader_faults.py` reads that field too. | `last_header_height` and `allow_stale=true` |
| `OverloadTest`, disks and uplinks | Goodput during the overload counts bytes. The argument against 95% of the transfers holds, but receipts now have no floor. | Also require the former 85% and 70% in receipts |
| `ReferenceCluster` | Its submission timeout went from 60 s to 1 h, for all degradation tests | 1 h only with `PROOFLEDGER_OVERLOAD_SECONDS` |
| `DistanceTest`, `eed23341` | A missed bound of 700 ms became 1 s | 700 ms, since the test now has aggregators |
| `KeysOnUncachedPagesAreRefusedAboveTheRateOfTheStore` | It lost its marker with a limit of 30,000 reads a second. The default, 150,000, exceeds both the test's load and the 80,000 to 100,000 that one store read. | A default of at most 80,000, or an expected failure for the default |
| `test_relay_faults.py` in `bench/failure_benchmark.py` | 502 validators get aggregators by default, which bypass the faulty relays. The suite's 22 get none. | `aggregators=0` |
| `FaultInjector` | It preferred hubs in half of its draws, and does not prefer aggregators | Prefer them |
| `HubTest`, deleted | A dead or vote-dropping hub had 400 ms. `AggregatorFaultTest` allows 1,200 ms for one of four, though for a whole transfer on another network. | A measured bound for one faulty aggregator |
| SDK, "a slow URL that had a timeout ..." | A read certificate now ends the first call before that URL's timeout | First await a call that needs both URLs |
| SDK, stale responses in `attempts` and "replays" in `obligations` | They have three URLs instead of two | Also run two, and allow the right answer or `answer_unconfirmed` |
| SDK, `omissions` | The expected failure for one URL is deleted. The omission remains, marked `unconfirmed`. | Restore it |
| Checker, `addresses` and `replay` | They trust the chain's retired range. No test of the checker has one, or suspended openings. | Corruptions for both; reject a range with a wallet opened at or below the lock |
| Checker's recoveries | All pass `--placeholder-count`, so no history has the default | Omit it in the first of two restores |
| `TailGrowsWithSlowProofsUpToTheMemoryBudget` | Its provers went from four threads to one, so that it passes | Four threads, and the tail's maximum over the run |

`DisksAreTheLimit` has stricter limits for light senders, but meets them by its seed. Another contributor's runs at `26fe0039` gave a light p99 of 1,004 to 1,093 ms on three of four other seeds.

## As strict or stricter

| Test | Why |
|---|---|
| `AdmissionCreditsTest` | It has every case of `AdmissionWindowTest`, and asserts the goals that were expected failures |
| The other limits of `OverloadTest` | They are equal or tighter. Other seeds now have limits that must hold. |
| `DeferralTest`; `RelayFaultTest` at the suite's scale | The bounds are equal, without the allowance for direct links. The other tests of hubs and direct links went with their code. |
| HTTP limits and quotas | No limit test was edited. The quota test needs another request for two queries, and keeps its 0.9 s. |
| `last_header_height` in the validator and partition tests | It is the value that they read before |
| Checker, `resolution` | No attempt can follow an applied or cancelled one, and an unused key still needs an answer |
| `LostPageTest`, and the other former expected failures of ids, locks and proving | The assertions are equal. Holders now repair distinct pages, so the first test must damage the same page on all. |
| SDK, `lost-receipts`, `epochs`, `store-import`; `spec/generation.pml` | They exclude more wrong results |

## Changed with a promise

- With one of two URLs faulty, streams, statements and unused nonces now give `answer_unconfirmed`. `faulty-urls` and `responses` assert that exactly; availability is lower.
- `ReadCoversABlockThatOnlyValidatorsAndALyingLeaderKnowToBeFinal` passes because validators show the height later. The read still omits the block.

## Not read

Most new test files and cases, the added mutations, the registry vectors, and parts of the simulator's transport and the checker's formats. Of the product, only the few lines behind the findings.
