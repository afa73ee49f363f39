# Mutations, long simulations, changed tests and parsers before version 0.3

By a model that wrote none of the product's code. [The seeds](../measurements/seed-ranges.md#with-signers-lent-provers-and-collectors-in-every-site) are recorded separately.

## Mutations

All 397 are caught: 148 at `dd60a6e8` or later, and 249 only at `7decad31`. The files of 12 of those have changed since, and a repeat did not fit.
For 15 mutations of headers, only the sources that use the changed function were recompiled. That shortcut gave three false survivors, which a wider rebuild caught.

The runner stopped at the first mutant that did not compile, and its copies lacked `python/`. Both are fixed, as are two such mutants. Seven survived:

| Mutation | Cause | Now |
|---|---|---|
| `id-proof-base-hash` | Weak test. The forged vector has an account with sections, which an earlier clause rejects. Without the rule, a paid id can be proven unused. | A test forges it with an account without sections. The published vectors still lack that case. |
| `aggregated-quorum-unverified` | Weak test. The inflated sum overlapped honest ones, and was audited for that. | `SingleAggregatorTest` |
| `id-witness-registry` | A witness has every registry with a hash anyway | Tested directly |
| `id-proof-below-receipt` | Redundant. The client already refuses every proof below a verified header. | Deleted. The mutation names the client's check. |
| `handovers-read-from-cache` | Redundant. The repair of unreadable pages evicts the file first. | Deleted. The mutation names that eviction. |
| `holder-attests-uncertain-payment` | One of its two tests catches it. In `CustodyDoesNotKeepAPaymentToARetiredAccount`, the holders attest no common block with or without the rule. | It names only the other test. |
| `import-without-a-survey` | An import also needs the tip that a survey names. The flag still gates requests for tips. | The mutation is removed and the rule kept, so no mutation covers either. |

## Models and long simulations

The six searches of `spec/check.sh --deep` hold, with 8.2 to 9.7 million states each. They ran at `bd6aa8fb`, and only a comment in `spec/` has changed since.

At `47253162`, 68 of the 213 `LongRunning` cases fit, and 67 passed.

| Suite | Run | Failed |
|---|---|---|
| `ManySeedsTest`, 20 seeds each | 4 of 4 | 0 |
| `LongRunningBenchmark` | 48 of 64 | 0 |
| `LongRunningPeak` | 13 of 64 | 1 |
| `LongRunningLeaderLies` | 1 of 30 | 0 |
| `LongRunningSeeds` | 2 of 48 | 0 |
| The three single cases | 0 | |

In `leader_domain_at_peak_throttled`, the slowest transfer took 2,141 ms against a limit of 2,000. It was not traced, nor run on an earlier commit.

## Changed fault tests

The changes from `12921044` to `6c555daf` were read. These accept something that they refused before:

| Test | Finding |
|---|---|
| `HostsThatStallGetSmallerShares` | Its simulated hosts changed, with faster links, and its limits did not. On request, the author measured p50 and p99 again: 196 and 263 ms with paces, 253 and 351 without. The limits of 230 and 320 still separate them. |
| `test_object_offloading.py`, in a later commit | The backfill no longer has to end within one query timeout. Each refusal must coincide with progress, and all three indexes must complete. |
| The simulator's vote checker | A lock below an adopted base no longer binds. The vote must extend that base, as the rule for mass restarts says. |
| The history checker | In an abandoned branch, two checks skip attempts whose receipt is unknown. After a restore, a replica's stale reads are ignored. Three object stores satisfy the readiness check. A refusal's height may precede the wallet's opening. |
| `FailedReadChangesNoHeaderFile` | Beside a bad sector, the last header may be lower. The final height must now be exact. |

Each follows a changed rule or model, or removes an unjustified demand. The others are as strict as before, or stricter.

## Parsers

Twelve targets were added: HTTP requests, replication messages, a replica's final blocks, registry messages, sealed registries, member reports, release numbers,
public keys, key templates, payout profiles, and the files of bulk openings and of `--keys`. Each ran for 15 s, with 14,000 to 1.3 million inputs, and found nothing.
Only the parsers' own sources had ASan, UBSan and coverage in that run.

These parsers are newer than `f3f82d1e`, and still have no target:

- Saved balance proofs (`load_balance_proof`), and the ZIP container of a workbook, which libzip reads.
- The HTTP answers that the load generator reads.
- Earlier payout results, of which only the program's own output is read back.
- The state files of `offloaded_height_file`, `conflict_monitor`, `generation_guard`, `member_service`, `registrar_index`, `checked_segments`, `scrub_progress`, `fork_guard`, `header_replacements` and `audit_state`.

The decoders of the TypeScript SDK and of the Python package were not surveyed.
