# Journal

One entry for each key design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code
when it was written, and a note under its title points to what has changed since. The [manual](../README.md#documentation) describes the
present.

## Consensus

- [consensus](consensus.md): Two vote rounds, a stable leader, and how a restarted validator rejoins
- [overlap](overlap.md): Running the first vote round while the block is proven
- [model-checking](model-checking.md): Keeping the search exhaustive, and the two faults that it found
- [restored-records](restored-records.md): Detecting a voting record that came from a copy
- [halt-recovery](halt-recovery.md): Resuming after a third of the voting records is lost
- [timeout-backoff](timeout-backoff.md): One back-off for all timeouts that end a view
- [validator-cost](validator-cost.md): The CPU time and the single sync of a vote

## Fan-out and network

- [fan-out](fan-out.md): Relays against direct links, and overlapping aggregates
- [vote-latency](vote-latency.md): Provisional vote sums, and pacing large proofs
- [vote-hubs](vote-hubs.md): Returning votes through the fastest relays
- [transport](transport.md): TLS, simultaneous dials and home link emulation

## Ordering, custody and admission

- [availability](availability.md): Lanes, and one custody certificate for each block
- [custody](custody.md): Which attestations count, three real copies, and removing holders
- [data-path](data-path.md): Packing transactions between producers and on disk
- [ingress](ingress.md): Receipts without races, and sharing queues
- [admission](admission.md): Overload: a measured window, and light senders first
- [admission-pacing](admission-pacing.md): Overload: pace the lanes
- [current-answers](current-answers.md): Reads that are never stale, and refusals that are permanent
- [block-time](block-time.md): Dating blocks despite wrong clocks
- [producer-cpu](producer-cpu.md): A producer's threads and memory at high rates
- [throughput-ceiling](throughput-ceiling.md): Toward a million transfers a second, and why it is missed

## Proving

- [proof-soundness](proof-soundness.md): A stand-in that fails where a real proof system would
- [proof-scheduling](proof-scheduling.md): Leases of contiguous ranges
- [segment-size](segment-size.md): Segment size, merge arity and block interval
- [slow-lessees](slow-lessees.md): Why a block waited for the slowest of 16 lessees
- [lateness](lateness.md): One rule for late provers and lessees
- [prover-jobs](prover-jobs.md): One witness and one job for each prover
- [tail-limit](tail-limit.md): Sizing the tail for slow proofs

## Ledger and cryptography

- [state-tree](state-tree.md): The state tree, rollback and finalized reads
- [nonces](nonces.md): Single-use nonces in any order
- [nonce-tree](nonce-tree.md): A trie of bitmap pages, without the limit of 1,024 gaps
- [rules-version-2](rules-version-2.md): Versioned rules, salted accounts and key validity
- [transaction-kinds](transaction-kinds.md): Atomic transfers, supply and freezing
- [signatures](signatures.md): Ed25519 with AVX-512
- [curve-backends](curve-backends.md): One Ed25519 implementation for three instruction sets
- [genesis-keys](genesis-keys.md): Deriving 40 million development keys

## Storage and history

- [block-log](block-log.md): Segments by height, framing, and durability after a failed sync
- [outcome-index](outcome-index.md): Finding the block of a nonce
- [account-history](account-history.md): Statements, and look-ups by chunk
- [index-pages](index-pages.md): The index at a million transfers a second
- [recovery](recovery.md): Snapshot sync, backfill and header repair
- [history-readiness](history-readiness.md): When the next disk may be replaced
- [retention](retention.md): Pruning, custody checks, snapshots and backups
- [sharding](sharding.md): Nine copies of old blocks instead of sixteen

## Membership

- [membership-change](membership-change.md): Deltas of slots, and the rules that guard them
- [handover](handover.md): Consensus at an epoch boundary
- [joining](joining.md): Joining, the genesis ceremony and the governance commands

## Faults

- [failures](failures.md): Slow proving, withheld data and faulty relays at full size
- [degraded-producers](degraded-producers.md): Judging slow producers against their peers
- [leader-faults](leader-faults.md): Replacing a leader within a second
- [domain-failover](domain-failover.md): Losing a whole failure domain at peak load
- [faulty-member](faulty-member.md): What one member can fill or replay
- [abandoned-forks](abandoned-forks.md): Bounding the forks that a leader makes others store
- [environment-faults](environment-faults.md): Name servers, descriptors, full disks and HTTP memory

## Clients and payouts

- [client-retries](client-retries.md): When to resend or hedge a transaction
- [http-batches](http-batches.md): Batches and the outcome stream over HTTP
- [access-control](access-control.md): API tokens, and fairness under a flood of polls
- [payout-csv](payout-csv.md): Reading spreadsheets without guessing
- [payout-exactly-once](payout-exactly-once.md): A payout log in the wallet's own nonces
- [payout-repeats](payout-repeats.md): Telling a new payment from an edited repeat
- [sdk-idempotency-store](sdk-idempotency-store.md): Binding a caller's key to a nonce, and fencing other stores
- [sdk-verification](sdk-verification.md): The cost of verifying receipts in JavaScript

## Operations

- [cluster-tooling](cluster-tooling.md): The cluster launcher and the audit
- [packaging](packaging.md): Debian packages, systemd units and the client library
- [graceful-stop](graceful-stop.md): Moving a node's duties before it exits
- [diagnosis](diagnosis.md): Missing stake, full disks and the age of finality
- [explorer-diagnosis](explorer-diagnosis.md): Stalls and statements in the explorer

## Testing and reviews

- [simulator](simulator.md): Deterministic simulation, and its first findings
- [seed-ranges](seed-ranges.md): What large ranges of random seeds found
- [mutation-testing](mutation-testing.md): Showing that each safety test can fail
- [history-checker](history-checker.md): Checking recorded histories of real clusters
- [overlapping-faults](overlapping-faults.md): The allowances in the checks that hid real faults
- [fuzzing](fuzzing.md): Fuzzing decoders and live traffic
- [test-stages](test-stages.md): The order and duration of the test stages
- [design-review](design-review.md): A review of layering and repeated logic
- [source-layout](source-layout.md): The groups of modules, the split of ingress, and renamed terms
- [error-codes](error-codes.md): Error codes that the compiler checks
- [second-review](second-review.md): A review of the fixes after version 0.1.0
- [independent-check](independent-check.md): The promises and the upgrade, checked against recorded histories
- [curve-and-test-review](curve-and-test-review.md): A review of the curve code and of replaced tests

## Measurements

- [baseline](baseline.md): Commit `fee5176`, against which later versions are measured
- [reference-deployment](reference-deployment.md): The first runs with 4,000 validators
- [full-size-runs](full-size-runs.md): The overlapped protocol at full size, and its misses
- [one-machine](one-machine.md): Throughput on 32 cores, and other ledgers
- [finality-gap](finality-gap.md): A gap that `bench` under-reported, and the corrected figures
- [earlier-measurements](earlier-measurements.md): Figures that the manual no longer has
