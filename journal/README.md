# Journal

One entry for each key design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code
when it was written, and a note under its title points to what has changed since. The [manual](../docs/README.md) describes the
present.

`decisions/` and `bugs/` have a directory for each area. A bug's entry says who found it, how it showed, its cause, its fix or why it is still open, and its test.

To add an entry, add only its file, with a `#` title in the first line. `make journal-index` adds it to this index.

## decisions/clients

- [access-control](decisions/clients/access-control.md): API tokens, and fairness under a flood of polls
- [client-chain-guard](decisions/clients/client-chain-guard.md): A client uses a connection only after it has shown the client's newest header
- [client-idempotency-keys](decisions/clients/client-idempotency-keys.md): One stateless payer for one key or a million
- [client-retries](decisions/clients/client-retries.md): When to resend or hedge a transaction
- [confirmed-statements](decisions/clients/confirmed-statements.md): A statement needs two producers
- [corporate-files](decisions/clients/corporate-files.md): Corporate files: xlsx and ISO 20022
- [current-chain-by-hash](decisions/clients/current-chain-by-hash.md): Only header hashes show that a block is current
- [cursors-after-restores](decisions/clients/cursors-after-restores.md): Cursors and completeness after a restore
- [http-batches](decisions/clients/http-batches.md): Batches and the outcome stream over HTTP
- [http-connections](decisions/clients/http-connections.md): Tens of thousands of HTTPS connections
- [http-last-attempt](decisions/clients/http-last-attempt.md): What an HTTP submission of a failed attempt reports
- [import-matching](decisions/clients/import-matching.md): Matching old payments to keys
- [outcome-push](decisions/clients/outcome-push.md): Pushing outcomes to subscribers
- [payout-by-ids](decisions/clients/payout-by-ids.md): Payouts by ids and control values
- [payout-csv](decisions/clients/payout-csv.md): Reading spreadsheets without guessing
- [payout-exactly-once](decisions/clients/payout-exactly-once.md): A payout log in the wallet's own nonces
- [payout-repeats](decisions/clients/payout-repeats.md): Telling a new payment from an edited repeat
- [python-and-webhooks](decisions/clients/python-and-webhooks.md): One verified stream for Python and webhooks
- [python-tasks](decisions/clients/python-tasks.md): Python's blocking calls run as native tasks
- [randomized-bulk-signatures](decisions/clients/randomized-bulk-signatures.md): How a call recognizes its own transaction
- [read-challenges](decisions/clients/read-challenges.md): Holders sign the client's challenge
- [replicas](decisions/clients/replicas.md): Replicas
- [results-as-evidence](decisions/clients/results-as-evidence.md): The results file is evidence, and is locked
- [sdk-chain-head](decisions/clients/sdk-chain-head.md): The SDK follows one verified head
- [sdk-complete-history](decisions/clients/sdk-complete-history.md): Streams and statements of the SDK detect omissions
- [sdk-idempotency-store](decisions/clients/sdk-idempotency-store.md): Binding a caller's key to a nonce, and fencing other stores
- [sdk-stateless-wallet](decisions/clients/sdk-stateless-wallet.md): The SDK's wallet keeps no state
- [sdk-verification](decisions/clients/sdk-verification.md): The cost of verifying receipts in JavaScript
- [self-contained-receipts](decisions/clients/self-contained-receipts.md): A receipt file keeps every hand-over, also under a checkpoint
- [shown-values](decisions/clients/shown-values.md): A file is paid only as it is shown
- [stale-reads](decisions/clients/stale-reads.md): Stale reads
- [token-distribution](decisions/clients/token-distribution.md): Distributing tokens, and the wallets of a registrar
- [used-keys-prove-own-entries](decisions/clients/used-keys-prove-own-entries.md): An account's used nonces and ids prove its own entries

## decisions/consensus

- [a-start-names-processes](decisions/consensus/a-start-names-processes.md): A generation's start names the holders' processes
- [central-leader](decisions/consensus/central-leader.md): Preferring a central leader
- [certificates-link-by-hash](decisions/consensus/certificates-link-by-hash.md): A peer's certificate must link to the final headers
- [certified-backups](decisions/consensus/certified-backups.md): Backups end at a certificate
- [consensus](decisions/consensus/consensus.md): Two vote rounds, a stable leader, and how a restarted validator rejoins
- [custody-generations](decisions/consensus/custody-generations.md): Custody certificates name the generation
- [generations](decisions/consensus/generations.md): Generations: the interval between a lossy recovery and its declaration
- [halt-recovery](decisions/consensus/halt-recovery.md): Resuming after a third of the voting records is lost
- [handover-acceptance](decisions/consensus/handover-acceptance.md): Which hand-overs a node accepts
- [kept-accounts-follow-from-the-certificate](decisions/consensus/kept-accounts-follow-from-the-certificate.md): Kept accounts follow from the last final block and its certificate
- [locks-without-proofs](decisions/consensus/locks-without-proofs.md): Locks without proofs: validators claim them
- [lost-addresses](decisions/consensus/lost-addresses.md): Lost addresses: retire kept wallets, and suspend openings
- [lost-handovers](decisions/consensus/lost-handovers.md): Hand-overs of a lost chain
- [model-checking](decisions/consensus/model-checking.md): Keeping the search exhaustive, and the two faults that it found
- [overlap](decisions/consensus/overlap.md): Running the first vote round while the block is proven
- [proposal-deferral](decisions/consensus/proposal-deferral.md): A proposal waits for a proof that would just miss it
- [replica-import](decisions/consensus/replica-import.md): Importing the final blocks of a replica
- [restored-records](decisions/consensus/restored-records.md): Detecting a voting record that came from a copy
- [timeout-backoff](decisions/consensus/timeout-backoff.md): One back-off for all timeouts that end a view
- [validator-cost](decisions/consensus/validator-cost.md): The CPU time and the single sync of a vote

## decisions/faults

- [abandoned-forks](decisions/faults/abandoned-forks.md): Bounding the forks that a leader makes others store
- [degraded-producers](decisions/faults/degraded-producers.md): Judging slow producers against their peers
- [domain-failover](decisions/faults/domain-failover.md): Losing a whole failure domain at peak load
- [environment-faults](decisions/faults/environment-faults.md): Name servers, descriptors, full disks and HTTP memory
- [failover-at-peak](decisions/faults/failover-at-peak.md): Failover at peak
- [failures](decisions/faults/failures.md): Slow proving, withheld data and faulty relays at full size
- [faulty-member](decisions/faults/faulty-member.md): What one member can fill or replay
- [leader-faults](decisions/faults/leader-faults.md): Replacing a leader within a second
- [link-estimates](decisions/faults/link-estimates.md): Telling distance from delay
- [lost-sites](decisions/faults/lost-sites.md): Two lost sites of four

## decisions/ledger

- [approvals-during-a-suspension](decisions/ledger/approvals-during-a-suspension.md): Test and review of the approvals during a suspension
- [batch-verification](decisions/ledger/batch-verification.md): Batch verification under the cofactorless rule
- [commit-thread](decisions/ledger/commit-thread.md): The commit thread's critical path
- [curve-backends](decisions/ledger/curve-backends.md): One Ed25519 implementation for three instruction sets
- [finality-bounds](decisions/ledger/finality-bounds.md): Rules version 4: new wallets, key recovery and reservations
- [genesis-keys](decisions/ledger/genesis-keys.md): Deriving 40 million development keys
- [governance-signs-the-generation](decisions/ledger/governance-signs-the-generation.md): Governance signs the generation
- [nonce-tree](decisions/ledger/nonce-tree.md): A trie of bitmap pages, without the limit of 1,024 gaps
- [nonces](decisions/ledger/nonces.md): Single-use nonces in any order
- [proof-serving](decisions/ledger/proof-serving.md): Serving balances with proofs
- [reservations](decisions/ledger/reservations.md): Reservations
- [rules-version-2](decisions/ledger/rules-version-2.md): Versioned rules, salted accounts and key validity
- [rules-version-3](decisions/ledger/rules-version-3.md): Execution rules, version 3
- [shared-keys](decisions/ledger/shared-keys.md): Sharing the keys, and loading the state in parallel
- [signatures](decisions/ledger/signatures.md): Ed25519 with AVX-512
- [signers-and-recovery](decisions/ledger/signers-and-recovery.md): Signers, hot keys and key recovery
- [state-tree](decisions/ledger/state-tree.md): The state tree, rollback and finalized reads
- [status-serving](decisions/ledger/status-serving.md): Serving the statuses of single payments
- [suspended-payments](decisions/ledger/suspended-payments.md): A generation suspends payments until governance resumes them
- [transaction-kinds](decisions/ledger/transaction-kinds.md): Atomic transfers, supply and freezing

## decisions/membership

- [attrition](decisions/membership/attrition.md): Seeing and replacing absent validators
- [handover](decisions/membership/handover.md): Consensus at an epoch boundary
- [joining](decisions/membership/joining.md): Joining, the genesis ceremony and the governance commands
- [membership-change](decisions/membership/membership-change.md): Deltas of slots, and the rules that guard them
- [upgrades](decisions/membership/upgrades.md): Switching releases without a stop

## decisions/network

- [aggregators](decisions/network/aggregators.md): Aggregators
- [collectors-and-bypass](decisions/network/collectors-and-bypass.md): Collectors, the bypass of relays, and unverified sums
- [fan-out](decisions/network/fan-out.md): Relays against direct links, and overlapping aggregates
- [transport](decisions/network/transport.md): TLS, simultaneous dials and home link emulation
- [vote-hubs](decisions/network/vote-hubs.md): Returning votes through the fastest relays
- [vote-latency](decisions/network/vote-latency.md): Provisional vote sums, and pacing large proofs

## decisions/operations

- [cluster-tooling](decisions/operations/cluster-tooling.md): The cluster launcher and the audit
- [data-of-an-earlier-release](decisions/operations/data-of-an-earlier-release.md): A program runs the epoch of an earlier release that is missing
- [diagnosis](decisions/operations/diagnosis.md): Missing stake, full disks and the age of finality
- [explorer-diagnosis](decisions/operations/explorer-diagnosis.md): Stalls and statements in the explorer
- [graceful-stop](decisions/operations/graceful-stop.md): Moving a node's duties before it exits
- [packaging](decisions/operations/packaging.md): Debian packages, systemd units and the client library
- [registry-descent](decisions/operations/registry-descent.md): A sealed registry proves its descent by the ids that it contains
- [state-of-lost-blocks](decisions/operations/state-of-lost-blocks.md): Tools and a procedure carry what only lost blocks knew

## decisions/ordering

- [admission-cpu](decisions/ordering/admission-cpu.md): The producer's CPU time at 600,000 transfers a second
- [admission-credits](decisions/ordering/admission-credits.md): Admission: credits from each stage's queue time
- [admission-jitter](decisions/ordering/admission-jitter.md): Admission: jitter is not a queue
- [admission-pacing](decisions/ordering/admission-pacing.md): Overload: pace the lanes
- [admission-shared-backlog](decisions/ordering/admission-shared-backlog.md): Admission: all lanes pace by the same backlog
- [admission](decisions/ordering/admission.md): Overload: a measured window, and light senders first
- [availability](decisions/ordering/availability.md): Lanes, and one custody certificate for each block
- [batch-relays](decisions/ordering/batch-relays.md): One copy of a batch for each site
- [block-time](decisions/ordering/block-time.md): Dating blocks despite wrong clocks
- [current-answers](decisions/ordering/current-answers.md): Reads that are never stale, and refusals that are permanent
- [custody](decisions/ordering/custody.md): Which attestations count, three real copies, and removing holders
- [data-path](decisions/ordering/data-path.md): Packing transactions between producers and on disk
- [ingress](decisions/ordering/ingress.md): Receipts without races, and sharing queues
- [producer-cpu](decisions/ordering/producer-cpu.md): A producer's threads and memory at high rates
- [resource-weight](decisions/ordering/resource-weight.md): One resource weight
- [throughput-ceiling](decisions/ordering/throughput-ceiling.md): Toward a million transfers a second, and why it is missed

## decisions/proving

- [collector](decisions/proving/collector.md): One prover collects a block's proofs
- [lateness](decisions/proving/lateness.md): One rule for late provers and lessees
- [pace](decisions/proving/pace.md): Shares that follow each prover's pace
- [parallel-proofs](decisions/proving/parallel-proofs.md): Several threads on one proof
- [proof-scheduling](decisions/proving/proof-scheduling.md): Leases of contiguous ranges
- [proof-soundness](decisions/proving/proof-soundness.md): A stand-in that fails where a real proof system would
- [prover-jobs](decisions/proving/prover-jobs.md): One witness and one job for each prover
- [range-pipelining](decisions/proving/range-pipelining.md): Why execution is not pipelined by range
- [segment-size](decisions/proving/segment-size.md): Segment size, merge arity and block interval
- [shared-provers](decisions/proving/shared-provers.md): Lent provers, reported queues and unsplit jobs
- [slow-lessees](decisions/proving/slow-lessees.md): Why a block waited for the slowest of 16 lessees
- [small-delays](decisions/proving/small-delays.md): Earlier signs of a slow worker
- [tail-limit](decisions/proving/tail-limit.md): Sizing the tail for slow proofs

## decisions/storage

- [account-history](decisions/storage/account-history.md): Statements, and look-ups by chunk
- [block-log](decisions/storage/block-log.md): Segments by height, framing, and durability after a failed sync
- [catch-up-under-load](decisions/storage/catch-up-under-load.md): Catching up under load
- [grouped-replay](decisions/storage/grouped-replay.md): Replaying final blocks in groups
- [history-readiness](decisions/storage/history-readiness.md): When the next disk may be replaced
- [id-look-ups](decisions/storage/id-look-ups.md): Looking up ids once, and in batches
- [id-read-ahead](decisions/storage/id-read-ahead.md): Reading pages of ids ahead, and at the disk's own rate
- [id-store-faults](decisions/storage/id-store-faults.md): Failing pages, full buffers and the read budget of the id store
- [id-store-speed](decisions/storage/id-store-speed.md): Making keys cheap without changing the commitment
- [id-store](decisions/storage/id-store.md): The id store: a trie with buffered pages
- [id-trie-versions](decisions/storage/id-trie-versions.md): Cheap versions of the id tries
- [index-pages](decisions/storage/index-pages.md): The index at a million transfers a second
- [object-storage](decisions/storage/object-storage.md): History in object storage
- [outcome-index-ids](decisions/storage/outcome-index-ids.md): Attempts in the outcome index
- [outcome-index](decisions/storage/outcome-index.md): Finding the block of a nonce
- [pruning-reserve](decisions/storage/pruning-reserve.md): A pruning producer stops storing blocks before its disk is full
- [recovery](decisions/storage/recovery.md): Snapshot sync, backfill and header repair
- [restart-cost](decisions/storage/restart-cost.md): What a start must read before it is ready
- [retention](decisions/storage/retention.md): Pruning, custody checks, snapshots and backups
- [sharding](decisions/storage/sharding.md): Nine copies of old blocks instead of sixteen
- [snapshot-costs](decisions/storage/snapshot-costs.md): What snapshots cost, and how often to write them
- [verified-object-stores](decisions/storage/verified-object-stores.md): Counting and checking object stores

## decisions/testing

- [audit-cost](decisions/testing/audit-cost.md): What an audit costs
- [error-codes](decisions/testing/error-codes.md): Error codes that the compiler checks
- [forked-histories](decisions/testing/forked-histories.md): Checking histories with keys and lossy restores
- [fuzzing](decisions/testing/fuzzing.md): Fuzzing decoders and live traffic
- [generator-lag](decisions/testing/generator-lag.md): Why the load generator lagged
- [history-checker](decisions/testing/history-checker.md): Checking recorded histories of real clusters
- [inner-loop](decisions/testing/inner-loop.md): Checking only what a change touches
- [mutation-testing](decisions/testing/mutation-testing.md): Showing that each safety test can fail
- [overlapping-faults](decisions/testing/overlapping-faults.md): The allowances in the checks that hid real faults
- [pinned-failing-seeds](decisions/testing/pinned-failing-seeds.md): Expected failures start at a failing seed
- [simulator](decisions/testing/simulator.md): Deterministic simulation, and its first findings
- [site-emulation](decisions/testing/site-emulation.md): Distance on one machine
- [source-layout](decisions/testing/source-layout.md): The groups of modules, the split of ingress, and renamed terms
- [test-stages](decisions/testing/test-stages.md): The order and duration of the test stages

## measurements

- [baseline](measurements/baseline.md): Commit `fee5176`, against which later versions are measured
- [cost-of-0.4](measurements/cost-of-0.4.md): What the fixes of 0.4 cost
- [cost-of-correctness-fixes](measurements/cost-of-correctness-fixes.md): Version 0.2.1 against 0.2.0 on one machine
- [earlier-measurements](measurements/earlier-measurements.md): Figures that the manual no longer has
- [exactly-once-acceptance](measurements/exactly-once-acceptance.md): Paying each key once through kills, an erased disk and a restore
- [final-failure-runs](measurements/final-failure-runs.md): The three failures at full size, with version 0.2.1
- [finality-gap](measurements/finality-gap.md): A gap that `bench` under-reported, and the corrected figures
- [four-sites](measurements/four-sites.md): The reference deployment with aggregators and admission credits
- [full-size-runs](measurements/full-size-runs.md): The overlapped protocol at full size, and its misses
- [limits-on-many-hosts](measurements/limits-on-many-hosts.md): The three failures, overload and a soak on many hosts
- [memory-with-random-keys](measurements/memory-with-random-keys.md): What grows in a producer's memory with random keys
- [one-machine-ceiling](measurements/one-machine-ceiling.md): The ceiling of one machine
- [one-machine](measurements/one-machine.md): Throughput on 32 cores, and other ledgers
- [payday](measurements/payday.md): Payday for 50,000 apps
- [peak-with-random-keys](measurements/peak-with-random-keys.md): The peak with random keys, through restarts
- [reference-deployment](measurements/reference-deployment.md): The first runs with 4,000 validators
- [seed-ranges](measurements/seed-ranges.md): What large ranges of random seeds found
- [superseded-runs](measurements/superseded-runs.md): Runs with superseded code
- [targets-of-0.3](measurements/targets-of-0.3.md): The targets of version 0.3
- [where-the-time-goes](measurements/where-the-time-goes.md): Where the time goes at full size

## reviews

- [approvals-during-a-suspension](reviews/approvals-during-a-suspension.md): Test and review of the approvals during a suspension
- [apps-and-repaired-tests](reviews/apps-and-repaired-tests.md): Check of replicas, subscriptions and tokens, and review of the repaired tests
- [certified-backups-and-late-changes](reviews/certified-backups-and-late-changes.md): Review of the loss that certified backups leave, and of nine late changes
- [changed-tests-review](reviews/changed-tests-review.md): A review of the tests that changed after version 0.2.0
- [cited-tests-without-mutations](reviews/cited-tests-without-mutations.md): Cited tests that no mutation named
- [clients-of-two-releases](reviews/clients-of-two-releases.md): The clients of 0.3.0 and 0.4.0, under faults
- [core-under-link-and-process-faults](reviews/core-under-link-and-process-faults.md): The core under link, process and clock faults
- [core-under-power-losses-and-membership-changes](reviews/core-under-power-losses-and-membership-changes.md): The core under power losses, membership changes and restores
- [curve-and-test-review](reviews/curve-and-test-review.md): A review of the curve code and of replaced tests
- [custody-generations-and-lock-claims](reviews/custody-generations-and-lock-claims.md): Review of custody generations and lock claims
- [design-review](reviews/design-review.md): A review of layering and repeated logic
- [document-contradictions](reviews/document-contradictions.md): Contradictions between the documents, and limits of the promises
- [download-coverage-and-header-pages](reviews/download-coverage-and-header-pages.md): Downloads that account for every object, and unreadable header pages
- [drafts-quotas-and-the-explorer](reviews/drafts-quotas-and-the-explorer.md): Drafts, quotas, tokens and the explorer, under faults
- [final-changed-tests-review](reviews/final-changed-tests-review.md): A review of the tests that changed after `b314fc2`
- [final-check-of-0.4](reviews/final-check-of-0.4.md): The final check of version 0.4
- [final-recorded-histories](reviews/final-recorded-histories.md): Recorded histories after the last protocol change
- [finality-bounds](reviews/finality-bounds.md): Rules version 4: new wallets, key recovery and reservations
- [fixes-of-testers](reviews/fixes-of-testers.md): A test of the testers' own fixes
- [generations-and-release-0-4](reviews/generations-and-release-0-4.md): Review of suspended payments, signed generations and the upgrade to 0.4
- [idempotency-keys-review](reviews/idempotency-keys-review.md): Review of the tests and limits that changed with idempotency keys
- [import-and-draft-limits](reviews/import-and-draft-limits.md): Review of the limits on imports and old drafts
- [independent-check-of-0.3](reviews/independent-check-of-0.3.md): Independent check of version 0.3
- [independent-check-of-0.4](reviews/independent-check-of-0.4.md): Recorded histories of version 0.4
- [independent-check](reviews/independent-check.md): The promises and the upgrade, checked against recorded histories
- [kept-payments-and-replica-import](reviews/kept-payments-and-replica-import.md): Review of the rule for kept payments, and of the tests that changed with it
- [keyed-commands-and-page-reads](reviews/keyed-commands-and-page-reads.md): Test of the reports of keyed commands, and of page reads in jobs
- [last-fixes-of-testers](reviews/last-fixes-of-testers.md): The testers' own fixes
- [last-fixes-of-the-round](reviews/last-fixes-of-the-round.md): The last fixes of restores, downloads, streams, drafts and payouts
- [last-test-changes-and-impossibility-arguments](reviews/last-test-changes-and-impossibility-arguments.md): The last changes of tests in 0.4.0, and five arguments that no fix exists
- [limits-of-restores](reviews/limits-of-restores.md): Review of the arguments that some limits of restores have no fix
- [limits-tokens-and-reports](reviews/limits-tokens-and-reports.md): Check of the fixes for limits, sealed registries and members' reports
- [linked-certificates-and-two-senders](reviews/linked-certificates-and-two-senders.md): Test of linked certificates, the rule of two senders and the replica import
- [mutations-seeds-and-parsers](reviews/mutations-seeds-and-parsers.md): Mutations, long simulations, changed tests and parsers before version 0.3
- [object-damage-and-new-fuzz-targets](reviews/object-damage-and-new-fuzz-targets.md): Further seeds of the damaged store, file variants, and seven fuzz targets
- [object-store-fixes](reviews/object-store-fixes.md): Review of the fixes to backups and object stores
- [open-limits-of-files-and-clients](reviews/open-limits-of-files-and-clients.md): Review of the arguments for the open bugs of files, imports and clients
- [operator-tools-across-releases](reviews/operator-tools-across-releases.md): The operator's tools across the switch of releases
- [payout-file-checks](reviews/payout-file-checks.md): A test of the later checks of payout files
- [payout-files-and-clients](reviews/payout-files-and-clients.md): A test of the fixes to payout files and clients
- [payout-refusals](reviews/payout-refusals.md): Test of how often a right payout file is refused
- [payout-text-and-download-fixes](reviews/payout-text-and-download-fixes.md): A test of the fixes for titles, totals, lost blocks and lost heads
- [replaced-tests-of-0.4](reviews/replaced-tests-of-0.4.md): Tests that were replaced between 0.3.0 and 0.4
- [replica-skip-expiries-and-python-exit](reviews/replica-skip-expiries-and-python-exit.md): The fixes of the replica's skip, the pacing of expiries and the Python exit
- [reservations-halts-and-upgrades](reviews/reservations-halts-and-upgrades.md): Check of reservations, reads during a halt, object storage and upgrades
- [resource-weights-and-disk-stalls](reviews/resource-weights-and-disk-stalls.md): Test of the resource weight, and of the allowance for the own disk
- [restores-and-full-disks](reviews/restores-and-full-disks.md): Test of the fixes for restores and full disks
- [restores-and-mixed-releases](reviews/restores-and-mixed-releases.md): Restores, late recoveries and mixed releases
- [second-review](reviews/second-review.md): A review of the fixes after version 0.1.0
- [softened-fault-tests-reviewed](reviews/softened-fault-tests-reviewed.md): Review of softened fault tests
- [stored-blocks-kept-wallets-and-activations](reviews/stored-blocks-kept-wallets-and-activations.md): Stored blocks in backups, kept wallets, and activations from one peer
- [survivor-reads-and-single-replicas](reviews/survivor-reads-and-single-replicas.md): A test of stale reads from one survivor, and of commands with one replica
- [suspensions-future-floors-and-header-tests](reviews/suspensions-future-floors-and-header-tests.md): Suspensions, future view floors, and the tests of lost headers and finality
- [tests-changed-with-aggregators-and-credits](reviews/tests-changed-with-aggregators-and-credits.md): Review of the tests that changed after `72f63fe7`
- [tests-loosened-before-0.3](reviews/tests-loosened-before-0.3.md): Eight changes that loosened tests before version 0.3
- [threads-replay-and-id-pages](reviews/threads-replay-and-id-pages.md): Threads, grouped replay and pages of ids
- [unreadable-headers-and-full-disks](reviews/unreadable-headers-and-full-disks.md): Test of the fixes for unreadable headers, full disks and slow leaders
- [upgrades-from-every-release](reviews/upgrades-from-every-release.md): Upgrades from every release
- [used-keys-and-old-receipts](reviews/used-keys-and-old-receipts.md): Test of the checks of used keys, old receipts and due times

## bugs/api

- [accounts-query-delays-payments](bugs/api/accounts-query-delays-payments.md): Account queries delayed all payments
- [atomic-batch-refused](bugs/api/atomic-batch-refused.md): A batch within the documented limits got 413
- [batch-loses-row-results](bugs/api/batch-loses-row-results.md): An executed batch could get no row results
- [client-takes-lost-handover](bugs/api/client-takes-lost-handover.md): One holder with a lost hand-over stopped the C++ client
- [dropped-change-blocks-reads](bugs/api/dropped-change-blocks-reads.md): A membership change on a dropped fork blocked all reads
- [dual-stack-listener](bugs/api/dual-stack-listener.md): A dual-stack listener refused a local proxy
- [empty-poll-charged-as-page](bugs/api/empty-poll-charged-as-page.md): An idle stream took its token's whole query quota
- [empty-stream-page](bugs/api/empty-stream-page.md): The stream returned an empty page before its end
- [erased-holders-hide-an-epoch-from-stale-reads](bugs/api/erased-holders-hide-an-epoch-from-stale-reads.md): Two erased holders hid the only survivor from stale reads
- [expired-attempt-hides-paid-key](bugs/api/expired-attempt-hides-paid-key.md): An expired later attempt hid the receipt of a paid key
- [flood-evicts-authenticated-clients](bugs/api/flood-evicts-authenticated-clients.md): Connections without a token evicted clients that had one
- [frozen-recipient-is-visible](bugs/api/frozen-recipient-is-visible.md): A payer can learn that a recipient is frozen
- [http-ambiguous-requests](bugs/api/http-ambiguous-requests.md): The HTTP server accepted requests with two readings
- [http-header-limit-bypassed](bugs/api/http-header-limit-bypassed.md): The HTTP header limit was not cumulative
- [http-idle-time-shortens-timeout](bugs/api/http-idle-time-shortens-timeout.md): Idle time counted toward the next HTTP request's timeout
- [long-poll-exhausts-quota](bugs/api/long-poll-exhausts-quota.md): One long poll blocked all reads of its token
- [long-poll-outlives-token](bugs/api/long-poll-outlives-token.md): A long poll outlived its revoked token
- [look-up-of-a-void-change](bugs/api/look-up-of-a-void-change.md): A look-up asked to resubmit a void governance change
- [lost-header-answered-500](bugs/api/lost-header-answered-500.md): `getBlock` answered 500 for a lost header
- [opening-currency-blocks-stream](bugs/api/opening-currency-blocks-stream.md): One opening with a currency that is not ASCII stopped the outcome stream
- [oversized-answer-blocks-session](bugs/api/oversized-answer-blocks-session.md): An answer above the message limit blocked its client's later reads
- [paid-transfer-refused-as-expired](bugs/api/paid-transfer-refused-as-expired.md): A lagging producer refused a paid transfer as expired
- [payout-waits-for-a-second-replica](bugs/api/payout-waits-for-a-second-replica.md): A payout through one replica waited for a second one
- [permanent-refusal-of-salting](bugs/api/permanent-refusal-of-salting.md): A permanently refused `salt_accounts` executed later
- [quota-refuses-own-request](bugs/api/quota-refuses-own-request.md): A request exhausted its own query quota
- [refusal-revealed-balance](bugs/api/refusal-revealed-balance.md): An overload refusal depended on another account's balance
- [refused-key-could-execute](bugs/api/refused-key-could-execute.md): A permanently refused account key could execute
- [registrar-token-waits-for-a-lost-wallet](bugs/api/registrar-token-waits-for-a-lost-wallet.md): After a restore, a registrar's token got `not_ready` for a lost wallet for ever
- [registry-publication-over-slow-link](bugs/api/registry-publication-over-slow-link.md): A large sealed registry could not be published over a slow uplink
- [request-flood-stops-finality](bugs/api/request-flood-stops-finality.md): A client without a token stopped finality
- [restored-registry-deletes-tokens](bugs/api/restored-registry-deletes-tokens.md): The second change to a restored sealed registry deleted tokens on every node
- [session-index-wraps](bugs/api/session-index-wraps.md): The 32-bit indexes of sessions wrapped onto live ones
- [skipped-transfer-refused-after-receipt](bugs/api/skipped-transfer-refused-after-receipt.md): A lagging holder refused a paid transfer that a block had skipped
- [slow-syncs-refused-reads](bugs/api/slow-syncs-refused-reads.md): With slow syncs, no read was answered while blocks finalized
- [stale-reads-with-few-liars](bugs/api/stale-reads-with-few-liars.md): Reads were stale with under a third of the holders lying
- [statement-counterparties](bugs/api/statement-counterparties.md): A JSON statement named one of several counterparties
- [statement-on-slow-link](bugs/api/statement-on-slow-link.md): A long statement timed out on a slow link
- [statement-skips-proof](bugs/api/statement-skips-proof.md): A lying producer bypassed a statement's proof
- [status-request-outlives-connection](bugs/api/status-request-outlives-connection.md): A status request could never succeed, and outlived its connection
- [status-response-exhausts-memory](bugs/api/status-response-exhausts-memory.md): One status request exhausted a producer's memory
- [token-registry-not-retried](bugs/api/token-registry-not-retried.md): A revoked token stayed valid after a transient read error
- [unknown-during-snapshot-load](bugs/api/unknown-during-snapshot-load.md): A producer called a paid transfer unknown while it loaded a snapshot
- [unread-responses-exhaust-memory](bugs/api/unread-responses-exhaust-memory.md): Small unread responses took gigabytes
- [validator-ahead-of-reads](bugs/api/validator-ahead-of-reads.md): Open: a validator shows a final block that reads omit
- [weighted-quota-burst](bugs/api/weighted-quota-burst.md): The burst of a submission quota ignored weights

## bugs/backup

- [advice-for-damaged-head-omitted-blocks](bugs/backup/advice-for-damaged-head-omitted-blocks.md): The advice for a damaged head selected a shorter chain
- [backup-across-handover-fork](bugs/backup/backup-across-handover-fork.md): A backup that spanned a hand-over hid its final blocks from a recovery
- [backup-after-block-repair](bugs/backup/backup-after-block-repair.md): No backup was complete after a block had been repaired
- [backup-after-interrupted-restore](bugs/backup/backup-after-interrupted-restore.md): After an interrupted restore, later backups could not be restored
- [backup-after-power-loss-drops-blocks](bugs/backup/backup-after-power-loss-drops-blocks.md): The backup of a holder that had lost power dropped attested blocks
- [backup-check-link-cycles](bugs/backup/backup-check-link-cycles.md): The backup's output check hung on link cycles, and missed a link
- [backup-hid-corruption](bugs/backup/backup-hid-corruption.md): A backup omitted corrupt files from its report
- [backup-hid-missing-blocks](bugs/backup/backup-hid-missing-blocks.md): A backup that lacked most blocks reported none missing
- [backup-incomplete-during-handover](bugs/backup/backup-incomplete-during-handover.md): A healthy holder's backup was incomplete if an epoch ended during it
- [backup-inside-linked-store](bugs/backup/backup-inside-linked-store.md): A backup could be written into a linked store
- [backup-of-emptied-directory](bugs/backup/backup-of-emptied-directory.md): A backup succeeded although its source was emptied meanwhile
- [backup-of-fresh-copy-drops-blocks](bugs/backup/backup-of-fresh-copy-drops-blocks.md): The backup of a fresh copy of a disk dropped attested blocks
- [backup-of-unreadable-pruned-height](bugs/backup/backup-of-unreadable-pruned-height.md): An unreadable `pruned-height` failed a whole backup
- [backup-omits-header-replacements](bugs/backup/backup-omits-header-replacements.md): A backup omits the headers that are only in `replacements`
- [backup-unrepaired-damage](bugs/backup/backup-unrepaired-damage.md): Damage failed a backup, or kept it incomplete for good
- [block-in-sync-ends-backup](bugs/backup/block-in-sync-ends-backup.md): The backup of a running holder ended with an uncertified block
- [capture-of-a-released-reservation](bugs/backup/capture-of-a-released-reservation.md): After a restore, a resolver captured a reservation whose void or expiry was lost
- [complete-backup-of-unknown-role](bugs/backup/complete-backup-of-unknown-role.md): A holder's backup with only headers was complete
- [complete-backup-of-unmounted-volumes](bugs/backup/complete-backup-of-unmounted-volumes.md): A backup of empty mount points was complete
- [complete-backup-without-certificates](bugs/backup/complete-backup-without-certificates.md): A backup without certificates or a needed snapshot was complete
- [complete-backup-without-history](bugs/backup/complete-backup-without-history.md): A backup without any block was complete
- [destroyed-keys-prevent-recovery](bugs/backup/destroyed-keys-prevent-recovery.md): Destroying retired keys made earlier backups unrestorable
- [download-locked-a-block-that-it-lacked](bugs/backup/download-locked-a-block-that-it-lacked.md): A download that ended in the blocks of 0.1.0 could not be recovered
- [download-took-a-lagging-head](bugs/backup/download-took-a-lagging-head.md): A download took the head of a lagging store for the end of the chain
- [hidden-head-shortened-download](bugs/backup/hidden-head-shortened-download.md): A lost head made `download` report a shorter chain as complete
- [interrupted-first-head-failed-download](bugs/backup/interrupted-first-head-failed-download.md): An interrupted shipment of a generation's start made `download` fail
- [linked-backup-truncated](bugs/backup/linked-backup-truncated.md): `backup --previous` truncated the earlier backup
- [live-download-refused-a-new-run](bugs/backup/live-download-refused-a-new-run.md): A live download refused the first run of a restarted shipper
- [lost-block-stopped-shipping](bugs/backup/lost-block-stopped-shipping.md): A lost block stopped all shipping
- [lost-capture-expires](bugs/backup/lost-capture-expires.md): A lost capture could not be repeated after a long restore
- [lost-capture-needs-a-lost-unfreeze](bugs/backup/lost-capture-needs-a-lost-unfreeze.md): A lost capture that needed a lost unfreeze could not be repeated
- [lost-freezes-were-void](bugs/backup/lost-freezes-were-void.md): Frozen wallets and revoked keys paid after a restore
- [lost-governance-changes-replay](bugs/backup/lost-governance-changes-replay.md): A revoked issuer issued money after a restore
- [lost-head-with-its-headers](bugs/backup/lost-head-with-its-headers.md): A store that lost its head and more gave a shorter chain as complete
- [lost-rotation-locks-wallet](bugs/backup/lost-rotation-locks-wallet.md): A restore that lost a key rotation locked the wallet for ever
- [repaired-handover-reported-corrupt](bugs/backup/repaired-handover-reported-corrupt.md): A repaired hand-over made every later backup incomplete
- [replaced-key-prevents-repeats](bugs/backup/replaced-key-prevents-repeats.md): A replaced key prevents the repeat of an import or of a key recovery
- [replaced-key-takes-over-its-wallet](bugs/backup/replaced-key-takes-over-its-wallet.md): After a restore, a replaced key took over its wallet
- [restore-drops-first-credit](bugs/backup/restore-drops-first-credit.md): A restore dropped stored final payments after a new wallet's first credit
- [restore-of-unreadable-files](bugs/backup/restore-of-unreadable-files.md): `restore` reported an incomplete backup as complete
- [restore-procedure-omitted-steps](bugs/backup/restore-procedure-omitted-steps.md): The restore procedure revived cancelled keys, and locked replicas out
- [restore-refused-store-volumes](bugs/backup/restore-refused-store-volumes.md): `restore` refused an empty store on its own volume
- [restore-revives-authority](bugs/backup/restore-revives-authority.md): A restore revived frozen wallets and revoked keys before anybody could repeat the changes
- [restore-staging-ended-start](bugs/backup/restore-staging-ended-start.md): A node did not start after an interrupted restore into volumes
- [retired-keys-behind-a-link](bugs/backup/retired-keys-behind-a-link.md): A rotation through a symbolic link omitted the earlier retired keys
- [revoked-authority-acts-during-a-suspension](bugs/backup/revoked-authority-acts-during-a-suspension.md): A revoked role or key acted during a suspension, and the effect outlasted it
- [second-restore-before-the-generation](bugs/backup/second-restore-before-the-generation.md): A second restore of the holders halts a chain whose generation was not final
- [sharded-backup-lacked-replayed-blocks](bugs/backup/sharded-backup-lacked-replayed-blocks.md): A sharding producer's backup lacked the blocks above its snapshot
- [snapshot-server-error](bugs/backup/snapshot-server-error.md): A snapshot with a lasting server error failed every download, and a failing upload was not reported
- [truncated-headers-backup-complete](bugs/backup/truncated-headers-backup-complete.md): A backup with a truncated header file was complete

## bugs/commands

- [bulk-status-rests-on-one-claim](bugs/commands/bulk-status-rests-on-one-claim.md): One producer could hide a receipt from `fetch_statuses`
- [client-with-many-wallets](bugs/commands/client-with-many-wallets.md): One client's overload refused another's single transfers
- [command-repeats-brokered-deal](bugs/commands/command-repeats-brokered-deal.md): `transfer --legs` repeated a deal that a broker had applied
- [cosigner-cancellation-as-senders-outcome](bugs/commands/cosigner-cancellation-as-senders-outcome.md): A deal reported a cosigner's cancellation as the outcome of the sender's key
- [cosigner-cannot-check-first-nonce](bugs/commands/cosigner-cannot-check-first-nonce.md): The advice for a cosigner's second signature needed the sender's token
- [cosigner-key-removed-approvals](bugs/commands/cosigner-key-removed-approvals.md): A cosigner's own key removed the approvals of a draft
- [cosigner-statement-omits-failures](bugs/commands/cosigner-statement-omits-failures.md): A cosigner's statement omitted two failures
- [deal-below-lost-block](bugs/commands/deal-below-lost-block.md): The search for a deal omitted the blocks below a lost one
- [deal-between-lost-blocks](bugs/commands/deal-between-lost-blocks.md): The search for a deal omitted the blocks between two lost ones
- [deal-drafted-twice](bugs/commands/deal-drafted-twice.md): A deal that was drafted again executed twice
- [deal-hidden-by-one-producer](bugs/commands/deal-hidden-by-one-producer.md): One producer could hide a deal of an earlier version
- [deal-identity](bugs/commands/deal-identity.md): One sequence of nonces for each deal
- [deal-repeated-by-default-sender](bugs/commands/deal-repeated-by-default-sender.md): A default draft repeated a deal of another sender
- [deal-repeats-pending-deal](bugs/commands/deal-repeats-pending-deal.md): A draft repeated a pending deal that left a party's balance unchanged
- [deal-rows-reordered](bugs/commands/deal-rows-reordered.md): A deal executed twice if its rows were reordered
- [deal-search-late-archives](bugs/commands/deal-search-late-archives.md): The search for a deal did not wait for archives
- [draft-expires-early](bugs/commands/draft-expires-early.md): A draft expires before `--valid-for` (partly open)
- [draft-repeats-deal-after-failure](bugs/commands/draft-repeats-deal-after-failure.md): A deal executes twice after a failed draft
- [draft-repeats-direct-redemption](bugs/commands/draft-repeats-direct-redemption.md): A draft repeats the same issuer's direct redemption
- [drafted-cancellation-exit-code](bugs/commands/drafted-cancellation-exit-code.md): A drafted cancellation succeeded if the key had paid, and failed if it was cancelled
- [drafts-share-a-nonce](bugs/commands/drafts-share-a-nonce.md): Two drafts with one nonce both reported `applied`
- [empty-option-value-pays](bugs/commands/empty-option-value-pays.md): An empty option value paid
- [empty-output-not-synced](bugs/commands/empty-output-not-synced.md): An output to an existing empty file was not synced
- [entry-count-draft-refused](bugs/commands/entry-count-draft-refused.md): A wallet with several signers could not enable its entry count
- [export-balances-stale](bugs/commands/export-balances-stale.md): `export balances` omitted a payment that had a receipt
- [export-repeats-downloads](bugs/commands/export-repeats-downloads.md): `export balances` downloaded each block from every producer
- [failed-draft-loses-outcome](bugs/commands/failed-draft-loses-outcome.md): A failed draft is reported as a duplicate
- [failed-receipt-exits-zero](bugs/commands/failed-receipt-exits-zero.md): `receipt verify` exited with 0 for a payment that had failed
- [false-key-rotation](bugs/commands/false-key-rotation.md): One producer faked a key rotation
- [first-nonce-called-repeat](bugs/commands/first-nonce-called-repeat.md): The first `transfer --nonce` said that it had no effect
- [http-cancelled-nonce-called-applied](bugs/commands/http-cancelled-nonce-called-applied.md): The HTTP API called a cancelled nonce `applied`
- [imported-original-of-another-wallet](bugs/commands/imported-original-of-another-wallet.md): An import's original that another wallet signed counted as paid
- [large-json-file-memory](bugs/commands/large-json-file-memory.md): A receipt or draft of 200 MB took 4.9 GB
- [new-transfer-adopts-another](bugs/commands/new-transfer-adopts-another.md): A new transfer reported `applied` and paid nothing
- [nonce-of-another-sender](bugs/commands/nonce-of-another-sender.md): A repeated nonce applied to another sender
- [nonce-without-reference](bugs/commands/nonce-without-reference.md): Two callers got `applied` for one payment
- [option-of-another-format-ignored](bugs/commands/option-of-another-format-ignored.md): An option of another file format was ignored
- [options-before-subcommand](bugs/commands/options-before-subcommand.md): Options before a subcommand were ignored
- [options-without-effect](bugs/commands/options-without-effect.md): Several options were accepted and then ignored
- [own-transaction-by-signature](bugs/commands/own-transaction-by-signature.md): The C++ client took another call's transaction for its own
- [payer-skips-cosigner-keys](bugs/commands/payer-skips-cosigner-keys.md): `Payer` did not check a cosigner's key against its import
- [pruned-correction-reported-as-rejected](bugs/commands/pruned-correction-reported-as-rejected.md): The repeat of a paid correction was `rejected` while no archive answered
- [python-exit-crash](bugs/commands/python-exit-crash.md): A Python program crashed at its exit after an interrupted call
- [python-fork-and-interrupt](bugs/commands/python-fork-and-interrupt.md): A forked Python worker hung, and Ctrl-C waited for the timeout
- [python-stream-skips-page](bugs/commands/python-stream-skips-page.md): A Python stream skipped a page if a signal handler raised
- [reconciliation-example-verdicts](bugs/commands/reconciliation-example-verdicts.md): `examples/reconcile.py` refused a right statement, and accepted wrong balances
- [redemption-by-two-issuers](bugs/commands/redemption-by-two-issuers.md): A redemption executed once for each issuer (partly open)
- [redemption-draft-needs-history](bugs/commands/redemption-draft-needs-history.md): A lost block stopped drafts of redemptions (partly open)
- [redemption-with-scoped-issuer](bugs/commands/redemption-with-scoped-issuer.md): An issuer with a scoped token repeated a redemption
- [refusal-confirmed-by-receipt](bugs/commands/refusal-confirmed-by-receipt.md): One refusal made a paid transfer `rejected`
- [refusal-with-status-timeout](bugs/commands/refusal-with-status-timeout.md): A definite refusal had the status `timeout`
- [rejected-after-a-retryable-refusal](bugs/commands/rejected-after-a-retryable-refusal.md): `transfer` still reported `rejected` for an applied payment
- [rejected-after-token-ended](bugs/commands/rejected-after-token-ended.md): `transfer` reported `rejected` for an applied payment
- [repeat-after-key-rotation](bugs/commands/repeat-after-key-rotation.md): A repeat failed with `wrong_key` after a rotation
- [repeated-revocation-sent-nothing](bugs/commands/repeated-revocation-sent-nothing.md): The repeat of an interrupted `token revoke` left the token valid
- [retry-after-upgrade-refused](bugs/commands/retry-after-upgrade-refused.md): A transfer of 0.2.0 cannot be repeated with only its nonce (partly open)
- [retry-shared-by-equal-transfers](bugs/commands/retry-shared-by-equal-transfers.md): The retries of two equal transfers reported one payment twice
- [retry-with-printed-nonce](bugs/commands/retry-with-printed-nonce.md): A retry with the printed nonce paid twice
- [retryability-lists](bugs/commands/retryability-lists.md): `token_not_received` ended webhooks and streams
- [review-accepts-foreign-key](bugs/commands/review-accepts-foreign-key.md): `transaction review` counted any key as a wallet's
- [review-omits-signed-fields](bugs/commands/review-omits-signed-fields.md): A draft's review did not show all that is signed
- [scoped-cosigner-cannot-draft](bugs/commands/scoped-cosigner-cannot-draft.md): A party with a scoped token could not draft its deal
- [scoped-draft-refused](bugs/commands/scoped-draft-refused.md): A scoped token could not draft with `--nonce`
- [secret-key-as-other-input](bugs/commands/secret-key-as-other-input.md): A secret key was printed, or taken as a public key
- [stale-read-from-the-only-holder](bugs/commands/stale-read-from-the-only-holder.md): The documented stale statement from a single holder was refused
- [stale-read-reports-lost-block](bugs/commands/stale-read-reports-lost-block.md): `--allow-stale` took lagging nodes for a lost block
- [stream-ended-without-an-archive](bugs/commands/stream-ended-without-an-archive.md): Streams and webhooks ended while no archive answered
- [stream-livelock-under-quota](bugs/commands/stream-livelock-under-quota.md): A wallet webhook with a small query quota never delivered a backlog
- [stream-on-slow-link](bugs/commands/stream-on-slow-link.md): On a slow link, a stream with a backlog never delivered
- [suspension-counted-as-an-authority](bugs/commands/suspension-counted-as-an-authority.md): Clients took the suspension of payments for a compliance authority
- [threads-time-out-in-turn](bugs/commands/threads-time-out-in-turn.md): During an outage, a wallet's threads timed out one after another
- [unconfirmed-negative-answer](bugs/commands/unconfirmed-negative-answer.md): One producer's negative answer was accepted
- [unprinted-statement-advances-proof](bugs/commands/unprinted-statement-advances-proof.md): A statement that failed to print had already replaced its proof
- [uuid-case-conflict](bugs/commands/uuid-case-conflict.md): A paid key conflicted with itself in the other case of its UUID
- [webhook-needs-old-block](bugs/commands/webhook-needs-old-block.md): A quiet wallet's webhook could not restart
- [webhook-repeats-accepted-request](bugs/commands/webhook-repeats-accepted-request.md): A webhook repeated a request that had got 200

## bugs/consensus

- [aggregator-drops-late-votes](bugs/consensus/aggregator-drops-late-votes.md): An aggregator dropped votes that the leader's sample still awaited
- [bootstrap-attempt-too-short](bugs/consensus/bootstrap-attempt-too-short.md): A member never reached a bootstrap endpoint with a long round trip
- [clients-kept-outdated-endpoints](bugs/consensus/clients-kept-outdated-endpoints.md): Clients stayed 10 s at each outdated bootstrap endpoint
- [damaged-header-recovery-fork](bugs/consensus/damaged-header-recovery-fork.md): One damaged header on the surviving disk made a recovery fork
- [degraded-producer-withholds-provers](bugs/consensus/degraded-producer-withholds-provers.md): A degraded producer passed its provers on to nobody
- [disk-stall-replaces-every-leader](bugs/consensus/disk-stall-replaces-every-leader.md): A stall of saturated disks replaced one leader after another
- [dropped-change-delays-reads](bugs/consensus/dropped-change-delays-reads.md): A dropped membership change delayed reads
- [earlier-rules-version](bugs/consensus/earlier-rules-version.md): A faulty leader could order blocks under the rules of version 1
- [endorsers-that-cannot-acknowledge](bugs/consensus/endorsers-that-cannot-acknowledge.md): Two stalled holder disks and three restarts halted the chain
- [faulty-leader-reuses-attestations](bugs/consensus/faulty-leader-reuses-attestations.md): Can a faulty leader reuse the attestations of erased holders?
- [fork-limit-reset-by-views](bugs/consensus/fork-limit-reset-by-views.md): Each view renewed a leader's allowance of abandoned forks
- [future-view-floor-retires-final-wallets](bugs/consensus/future-view-floor-retires-final-wallets.md): After a future view floor, a restore retires final wallets
- [halt-moves-validators](bugs/consensus/halt-moves-validators.md): A long halt moved the validators to the producers
- [halted-survivor-recovery-fork](bugs/consensus/halted-survivor-recovery-fork.md): A survivor with a full disk counted as empty in a recovery
- [holder-lock-on-corrupt-block](bugs/consensus/holder-lock-on-corrupt-block.md): Holders stayed locked on a corrupt block through every recovery
- [holder-lock-on-lost-block](bugs/consensus/holder-lock-on-lost-block.md): Holders stayed locked on a lost block through every recovery
- [honest-leader-reported-faulty](bugs/consensus/honest-leader-reported-faulty.md): `diagnose` called an honest leader's key stolen
- [job-flood-prolongs-stalling-leader](bugs/consensus/job-flood-prolongs-stalling-leader.md): A flood of jobs kept a leader that omits leases for over a minute
- [kept-blocks-without-their-start](bugs/consensus/kept-blocks-without-their-start.md): A second restore between the kept blocks and their start retired no wallet
- [kept-start-with-a-higher-number](bugs/consensus/kept-start-with-a-higher-number.md): A kept start with a higher number silently replaced the new generation
- [late-handover-shortens-survey](bugs/consensus/late-handover-shortens-survey.md): A late hand-over left the survey of its epoch no time
- [late-recovery-restarts-all-holders](bugs/consensus/late-recovery-restarts-all-holders.md): A late or repeated recovery restarts every holder
- [late-recovery-voids-receipts](bugs/consensus/late-recovery-voids-receipts.md): A late recovery, or a rehearsal's, started a generation on a healthy chain
- [late-validator-halt](bugs/consensus/late-validator-halt.md): A validator that starts late cannot restore a quorum (open)
- [leader-ordered-a-rehearsals-start](bugs/consensus/leader-ordered-a-rehearsals-start.md): A leader started a rehearsal's generation on the live chain
- [leader-without-link-to-prover-owner](bugs/consensus/leader-without-link-to-prover-owner.md): A leader without a link to a prover, or to the only producer with one, halted the chain
- [leader-without-provers](bugs/consensus/leader-without-provers.md): A leader without a link to any prover halted the chain
- [long-stalls](bugs/consensus/long-stalls.md): Stalls of a minute from raised timeouts
- [longer-fork-aborts-nodes](bugs/consensus/longer-fork-aborts-nodes.md): The certificate of a longer fork aborted every node that it reached
- [lying-validator-locks-order-tip](bugs/consensus/lying-validator-locks-order-tip.md): Open: one lying validator makes a recovery lock blocks that cannot be finalized
- [missed-recovery-keeps-submissions](bugs/consensus/missed-recovery-keeps-submissions.md): A producer that missed a restore sent its old submissions to the restored chain
- [missed-survey-halts-the-chain](bugs/consensus/missed-survey-halts-the-chain.md): A validator that missed the survey and has a conflicting lock halts the chain
- [new-voting-record-fork](bugs/consensus/new-voting-record-fork.md): A newly created voting record forked the chain
- [old-rules-after-failed-views](bugs/consensus/old-rules-after-failed-views.md): A lying leader could choose the rules of 0.1.0 after failed views
- [outage-prolonged-restart](bugs/consensus/outage-prolonged-restart.md): An outage prolonged the next restart by a minute
- [paused-provers-replace-leader](bugs/consensus/paused-provers-replace-leader.md): On a starved machine, paused provers can replace an honest leader
- [prover-owner-without-custody-quorum](bugs/consensus/prover-owner-without-custody-quorum.md): The chain halts if no producer reaches both a prover and a custody quorum
- [prover-partition](bugs/consensus/prover-partition.md): A prover that only one follower reached got no work
- [prover-with-few-links-misses-handover](bugs/consensus/prover-with-few-links-misses-handover.md): A prover that reaches at most f holders never enters the next epoch
- [receipt-without-three-copies](bugs/consensus/receipt-without-three-copies.md): A receipt for a block with one or two copies
- [recovered-lock-without-proof](bugs/consensus/recovered-lock-without-proof.md): A recovery gave validators a lock without its proof
- [recovery-apply-fails-after-handover](bugs/consensus/recovery-apply-fails-after-handover.md): `recovery apply` failed although it had resumed the chain
- [recovery-apply-false-success](bugs/consensus/recovery-apply-false-success.md): Applying an earlier recovery reported success in a new halt
- [recovery-without-witnesses](bugs/consensus/recovery-without-witnesses.md): A recovery without witnesses can replace unreported final blocks
- [rehearsal-handover-aborts-holders](bugs/consensus/rehearsal-handover-aborts-holders.md): One node of a rehearsal aborted every live holder
- [repeated-view-after-rollback](bugs/consensus/repeated-view-after-rollback.md): Rolled-back validators voted twice at one rank
- [replaying-leader](bugs/consensus/replaying-leader.md): A replaying producer was elected, and proved final blocks again
- [restart-claimed-unprovable-blocks](bugs/consensus/restart-claimed-unprovable-blocks.md): A restart of one holder made all others unready
- [restart-dropped-stored-tail](bugs/consensus/restart-dropped-stored-tail.md): A restart of all holders dropped a deep tail
- [restart-without-endorsement-quorum](bugs/consensus/restart-without-endorsement-quorum.md): A restart halts the chain while 2 of 7 holders are absent (open)
- [restart-without-usable-snapshots](bugs/consensus/restart-without-usable-snapshots.md): A restart of all nodes halted the chain if the pruned producers had no usable snapshot
- [restarted-peer-pools-stale-batches](bugs/consensus/restarted-peer-pools-stale-batches.md): One restarted holder accepts the submissions of a producer that missed a restore
- [restore-across-handover-fork](bugs/consensus/restore-across-handover-fork.md): A whole-cluster restore forked although a later member had every block
- [restored-holders-stored-lost-headers](bugs/consensus/restored-holders-stored-lost-headers.md): Restored holders stored a surviving validator's headers of lost blocks
- [retired-keys-forge-recoveries](bugs/consensus/retired-keys-forge-recoveries.md): Open: a holder with retired governance keys can restart other holders repeatedly
- [rollback-across-handover-fork](bugs/consensus/rollback-across-handover-fork.md): A rollback across a hand-over forked the chain
- [rolled-back-disk-images](bugs/consensus/rolled-back-disk-images.md): A rolled-back site forked the chain
- [running-validator-offers-no-lock-proof](bugs/consensus/running-validator-offers-no-lock-proof.md): A validator that kept running did not offer its lock proof
- [second-fallback-search-is-slow](bugs/consensus/second-fallback-search-is-slow.md): A validator's second search for a fallback tried three relays before a producer
- [silent-endpoints-recovery-fork](bugs/consensus/silent-endpoints-recovery-fork.md): Silent endpoints kept a relay from stopping a recovery
- [single-endpoint-stopped-at-an-activation](bugs/consensus/single-endpoint-stopped-at-an-activation.md): A validator with one endpoint never passed an activation
- [slow-link-fallback](bugs/consensus/slow-link-fallback.md): A validator with a long round trip never fell back
- [start-of-a-copy-with-equal-blocks](bugs/consensus/start-of-a-copy-with-equal-blocks.md): Halted holders adopted the start of another cluster's recovery
- [surviving-prover-recovery-fork](bugs/consensus/surviving-prover-recovery-fork.md): A recovery ignored a running prover's later epoch
- [surviving-relays-recovery-fork](bugs/consensus/surviving-relays-recovery-fork.md): Relays of a later epoch delivered their hand-overs too late for a recovery
- [surviving-validators-prevented-replica-import](bugs/consensus/surviving-validators-prevented-replica-import.md): Restored holders did not import a replica's blocks if the validators had survived
- [unreadable-voting-files](bugs/consensus/unreadable-voting-files.md): An unreadable sector in a voting record ended the node at every start
- [unreleased-final-blocks](bugs/consensus/unreleased-final-blocks.md): A rollback reverted final blocks that had no receipt yet
- [unsigned-draft-counts-as-survey](bugs/consensus/unsigned-draft-counts-as-survey.md): After an unsigned recovery draft, a producer that misses a restore keeps its submissions
- [upgrade-with-unproven-lock](bugs/consensus/upgrade-with-unproven-lock.md): Open: an upgrade from 0.2.0 halts on a locked removal, or a locked block with few copies
- [validator-follows-one-upstream](bugs/consensus/validator-follows-one-upstream.md): A validator took a hand-over from one upstream
- [validator-header-gap](bugs/consensus/validator-header-gap.md): A validator that keeps all headers had a permanent gap
- [validator-on-lost-chain](bugs/consensus/validator-on-lost-chain.md): An empty validator aborts on a lost chain
- [validator-shows-unreleased-block](bugs/consensus/validator-shows-unreleased-block.md): Validators showed a block with one or two copies as final
- [validators-in-higher-view](bugs/consensus/validators-in-higher-view.md): Validators stayed in a higher view and stopped voting
- [view-known-only-to-validators](bugs/consensus/view-known-only-to-validators.md): Sixteen producers took 66 s to reach the validators' view
- [views-without-release-quorum](bugs/consensus/views-without-release-quorum.md): Views without a release quorum lifted the removal guard

## bugs/explorer

- [explorer-failed-issuance](bugs/explorer/explorer-failed-issuance.md): A failed issuance hid the outcomes of its block
- [explorer-filter-and-formats](bugs/explorer/explorer-filter-and-formats.md): The explorer matched account ids in hashes, and showed raw values
- [explorer-filter-misses](bugs/explorer/explorer-filter-misses.md): The filter reported false misses
- [explorer-filter-under-quota](bugs/explorer/explorer-filter-under-quota.md): The explorer's filter never finished under a quota
- [explorer-frozen-blocks](bugs/explorer/explorer-frozen-blocks.md): The latest blocks froze under the pointer
- [explorer-leg-currency](bugs/explorer/explorer-leg-currency.md): The explorer showed a failed leg in the wrong currency
- [explorer-old-balance](bugs/explorer/explorer-old-balance.md): The explorer kept an old balance
- [explorer-pruned-statement](bugs/explorer/explorer-pruned-statement.md): A pruning producer showed no statement
- [explorer-reservation-state](bugs/explorer/explorer-reservation-state.md): Every reservation read "Applied" in the explorer
- [explorer-scroll-and-restart](bugs/explorer/explorer-scroll-and-restart.md): The explorer misled on phones and after a restart
- [explorer-stale-tables](bugs/explorer/explorer-stale-tables.md): The validators and the latest blocks looked live when they were not

## bugs/ledger

- [forged-import-records](bugs/ledger/forged-import-records.md): A stolen hot key forged the records of an import
- [hot-key-fills-nonce-tree](bugs/ledger/hot-key-fills-nonce-tree.md): A stolen hot key blocked its own revocation
- [hot-key-releases-reservations](bugs/ledger/hot-key-releases-reservations.md): A hot key voided the reservations of its signers
- [recovery-completes-after-a-clock-correction](bugs/ledger/recovery-completes-after-a-clock-correction.md): A key recovery completed unseen after a correction of the clocks
- [recovery-delay-elapses-unseen](bugs/ledger/recovery-delay-elapses-unseen.md): A key recovery's delay elapsed while its owner could not cancel
- [recovery-due-time-precedes-the-request](bugs/ledger/recovery-due-time-precedes-the-request.md): A key recovery's due time preceded its request
- [restarted-replica-reported-no-pauses](bugs/ledger/restarted-replica-reported-no-pauses.md): A restarted replica reported `recovery_time_offset_ms` 0

## bugs/load

- [account-certification-stalls-custody](bugs/load/account-certification-stalls-custody.md): Certifying a new account stalled custody while holders lagged
- [admission-backlog-exceeds-targets](bugs/load/admission-backlog-exceeds-targets.md): The backlog under overload exceeds its targets
- [burst-of-uncached-keys](bugs/load/burst-of-uncached-keys.md): A burst of keys on uncached pages delays light senders
- [change-starved-under-overload](bugs/load/change-starved-under-overload.md): A membership change starved under overload
- [constant-delay-taken-for-queue](bugs/load/constant-delay-taken-for-queue.md): A constant delay was taken for a queue
- [expiries-bypass-backpressure](bugs/load/expiries-bypass-backpressure.md): Simultaneous expiries delayed all other payments
- [failover-misses-targets](bugs/load/failover-misses-targets.md): Two faulty leaders, or a withholding domain, miss the failover targets
- [full-lane-refused-light-senders](bugs/load/full-lane-refused-light-senders.md): A nearly full lane refused the light senders of a busy client
- [global-overload-exceeds-collapse-limits](bugs/load/global-overload-exceeds-collapse-limits.md): Across continents, an overload of threads or uplinks exceeds the limits of a collapse
- [lagging-followers-blame-the-leader](bugs/load/lagging-followers-blame-the-leader.md): Followers blamed the leader for their own lag
- [leader-blamed-for-common-lag](bugs/load/leader-blamed-for-common-lag.md): Followers replaced a leader for long commits, or for their own lag
- [member-exceeds-budgets](bugs/load/member-exceeds-budgets.md): One producer exceeds the limits on forks and nonces
- [member-occupies-protocol-thread](bugs/load/member-occupies-protocol-thread.md): One member's backlog delayed all other members
- [overload-collapse](bugs/load/overload-collapse.md): A throttled sender's backlog collapsed an overloaded cluster
- [oversized-witness](bugs/load/oversized-witness.md): A witness above the message limit halted the chain
- [reference-samples-probe-suspected-producers](bugs/load/reference-samples-probe-suspected-producers.md): Latency samples went to producers that withhold data
- [replay-raises-the-admitted-rate](bugs/load/replay-raises-the-admitted-rate.md): Restarts during an overload lengthened the tail
- [salt-tail-memory](bugs/load/salt-tail-memory.md): The tail took more memory than its limit assumed
- [slow-commit-refused-light-senders](bugs/load/slow-commit-refused-light-senders.md): Saturated commit threads made producers refuse light senders
- [slow-replay](bugs/load/slow-replay.md): A restarted producer barely caught up under load with random keys
- [slow-syncs-taken-for-a-queue](bugs/load/slow-syncs-taken-for-a-queue.md): Admission took slow syncs for a queue
- [stalled-relays-miss-their-bound](bugs/load/stalled-relays-miss-their-bound.md): Stalled relays in every group could delay a transfer for over 5 s
- [tail-of-keys-exceeds-memory-limit](bugs/load/tail-of-keys-exceeds-memory-limit.md): A tail of random keys took several times its memory limit
- [throttled-leader-limits-all-lanes](bugs/load/throttled-leader-limits-all-lanes.md): A leader with a slow commit thread limited the whole cluster
- [withheld-expiries](bugs/load/withheld-expiries.md): A leader could keep expired reservations open
- [witnesses-wait-for-the-commit-thread](bugs/load/witnesses-wait-for-the-commit-thread.md): Witnesses wait for the commit thread

## bugs/membership

- [activation-with-outdated-check](bugs/membership/activation-with-outdated-check.md): An activation passed every check, and then all holders exited
- [added-holders-lost-release-quorum](bugs/membership/added-holders-lost-release-quorum.md): Adding dead holders stopped all receipts for good
- [added-node-lacks-release](bugs/membership/added-node-lacks-release.md): `cluster add` admitted a node without the active release
- [added-node-lacks-the-running-release](bugs/membership/added-node-lacks-the-running-release.md): `cluster add` admitted a node that could not link
- [archive-removed-before-first-pruning](bugs/membership/archive-removed-before-first-pruning.md): An archive could leave while the producers pruned for the first time
- [backfill-snapshot-removed](bugs/membership/backfill-snapshot-removed.md): A new snapshot made reproducible receipts unavailable
- [dead-holder-not-replaceable](bugs/membership/dead-holder-not-replaceable.md): A dead holder of the default four could not be replaced
- [default-custody-needs-one-site](bugs/membership/default-custody-needs-one-site.md): The default custody policy needed the one site that had all archives
- [handover-only-on-removed-members](bugs/membership/handover-only-on-removed-members.md): The chain halted if only removed members had the hand-over
- [hidden-copies-block-removal](bugs/membership/hidden-copies-block-removal.md): No bug: a holder that hides its copies blocks a removal
- [locked-removal-halt](bugs/membership/locked-removal-halt.md): A power loss during the removal of a holder halted the chain
- [locked-removal-with-survivor](bugs/membership/locked-removal-with-survivor.md): A locked removal halted the chain if one holder had not restarted
- [lost-header-lifts-removal-guard](bugs/membership/lost-header-lifts-removal-guard.md): A damaged header allowed the removal of the only holder of final blocks
- [missing-votes-lift-removal-guard](bugs/membership/missing-votes-lift-removal-guard.md): Views without validators' votes lifted the removal guard
- [moved-holder-could-not-start](bugs/membership/moved-holder-could-not-start.md): A moved holder could not start with an empty disk
- [newest-handover-without-spare](bugs/membership/newest-handover-without-spare.md): An unreadable page in the newest hand-over stopped a node at every start
- [offline-stake-counted-as-ready](bugs/membership/offline-stake-counted-as-ready.md): A dead validator's stake counted as ready for a release
- [outage-before-handover](bugs/membership/outage-before-handover.md): A membership change prolonged an outage by up to a minute
- [outdated-report-after-clock-correction](bugs/membership/outdated-report-after-clock-correction.md): An outdated release report survived the correction of a clock
- [promoted-archive-ready-too-early](bugs/membership/promoted-archive-ready-too-early.md): A producer that became an archive was ready without its pruned blocks
- [removal-beside-newly-stalled-disk](bugs/membership/removal-beside-newly-stalled-disk.md): A disk that had just stalled counted as a copy in a removal
- [removal-counted-stalled-disk](bugs/membership/removal-counted-stalled-disk.md): A removal counted a stalled disk as a copy of all later blocks
- [removal-guard-counted-unverified-copies](bugs/membership/removal-guard-counted-unverified-copies.md): The removal guard counted copies that were not verified
- [removal-guard-lapse](bugs/membership/removal-guard-lapse.md): The guard against removing the last copies lapsed
- [sharding-during-removal](bugs/membership/sharding-during-removal.md): Does a lagging holder delete a shard whose other holders are being removed?
- [slow-bootstrap-peer](bugs/membership/slow-bootstrap-peer.md): A slow bootstrap peer delayed a new holder
- [stalled-disk-lifted-removal-guard](bugs/membership/stalled-disk-lifted-removal-guard.md): A stalled disk lifted the removal guard

## bugs/operations

- [advice-after-restart-without-holders](bugs/operations/advice-after-restart-without-holders.md): Wrong advice after a restart of all nodes
- [archive-reported-running-provers](bugs/operations/archive-reported-running-provers.md): An archive reported running provers as down
- [audit-refuses-older-validators](bugs/operations/audit-refuses-older-validators.md): `audit` refused a running cluster of 0.2.0
- [check-accepted-invalid-configuration](bugs/operations/check-accepted-invalid-configuration.md): `--check` accepted configurations that cannot start
- [check-accepts-unusable-paths](bugs/operations/check-accepts-unusable-paths.md): `--check` accepted paths with which the node exits
- [check-refused-installed-validator](bugs/operations/check-refused-installed-validator.md): `--check` refused a validator that 0.2.0 had installed
- [closed-standard-streams](bugs/operations/closed-standard-streams.md): A closed standard stream released the directory lock
- [cluster-addresses-pinned](bugs/operations/cluster-addresses-pinned.md): `--cluster` pinned each holder's index to an outdated address
- [compiler-hardening](bugs/operations/compiler-hardening.md): The programs had no stack protector
- [cut-off-producer-masks-stake-alert](bugs/operations/cut-off-producer-masks-stake-alert.md): A cut-off producer masked the alert for low stake
- [data-directory-of-another-chain](bugs/operations/data-directory-of-another-chain.md): A prover of another chain made a directory unstartable
- [data-directory-of-another-role](bugs/operations/data-directory-of-another-role.md): A producer deleted its blocks after a validator had run on its directory
- [default-cluster-copies](bugs/operations/default-cluster-copies.md): The default cluster had two copies if one holder lies
- [development-cluster-kept-weak-custody](bugs/operations/development-cluster-kept-weak-custody.md): A development cluster kept three signers as it grew
- [diagnosis-misses-lost-final-blocks](bugs/operations/diagnosis-misses-lost-final-blocks.md): `diagnose` missed the loss of the newest final blocks
- [disk-alert-misses-volume](bugs/operations/disk-alert-misses-volume.md): `DiskLow` missed a volume that was over 90% full
- [expired-authority-blamed-nodes](bugs/operations/expired-authority-blamed-nodes.md): `diagnose` reported valid certificates as expired
- [expired-certificate-stops-diagnosis](bugs/operations/expired-certificate-stops-diagnosis.md): One expired certificate prevented any diagnosis over HTTPS
- [false-producers-unreachable-alert](bugs/operations/false-producers-unreachable-alert.md): The shipped monitoring files raised a permanent critical alert
- [fatal-error-with-unread-log](bugs/operations/fatal-error-with-unread-log.md): A failed node did not exit while nobody read its standard error
- [following-audit-loses-holders](bugs/operations/following-audit-loses-holders.md): `audit --follow` audited nothing once the holders of the genesis were replaced
- [full-disk-discards-signal](bugs/operations/full-disk-discards-signal.md): A full disk just before SIGTERM discarded the signal
- [healthy-after-failed-request](bugs/operations/healthy-after-failed-request.md): `diagnose` said `healthy` if one request failed
- [healthy-after-holder-replacement](bugs/operations/healthy-after-holder-replacement.md): `diagnose` said `healthy` after a holder's replacement, although blocks were lost
- [healthy-after-loss-of-stake](bugs/operations/healthy-after-loss-of-stake.md): `diagnose` said `healthy` after a loss of stake
- [healthy-with-unready-holder](bugs/operations/healthy-with-unready-holder.md): `diagnose` said `healthy` with an unready holder
- [interrupted-initialization](bugs/operations/interrupted-initialization.md): A failed `--initialize` could not be repeated
- [lagging-holders-with-single-url](bugs/operations/lagging-holders-with-single-url.md): With one URL, `diagnose` reported holders as lagging that only awaited the validators
- [lagging-holders-without-quorum](bugs/operations/lagging-holders-without-quorum.md): `diagnose` reported holders as lagging that only awaited the validators
- [long-batch-interval](bugs/operations/long-batch-interval.md): A long `batch_interval_ms` stopped payments
- [long-idle-interval](bugs/operations/long-idle-interval.md): A long idle interval looked like a stall
- [member-findings](bugs/operations/member-findings.md): `diagnose` said `healthy` beside four faults of members
- [node-output-overwrites-genesis](bugs/operations/node-output-overwrites-genesis.md): A node output could overwrite a foreign genesis or a store
- [node-output-overwrites-key](bugs/operations/node-output-overwrites-key.md): `start_id_file` or `log_file` could destroy the node's key
- [oom-kill-of-standby-stops-node](bugs/operations/oom-kill-of-standby-stops-node.md): An OOM kill during an upgrade stopped the running node
- [output-destroys-file](bugs/operations/output-destroys-file.md): Outputs destroyed keys, tokens and earlier results
- [output-file-is-standard-output](bugs/operations/output-file-is-standard-output.md): An export to a redirected standard output lost its first rows
- [output-path-through-dangling-link](bugs/operations/output-path-through-dangling-link.md): `log_file` could name a derived file, and a token registry replaced a dangling link
- [output-replaces-genesis](bugs/operations/output-replaces-genesis.md): An output replaced the genesis, and an error was not valid JSON
- [overlapping-cluster-add](bugs/operations/overlapping-cluster-add.md): Overlapping additions admitted a dead member
- [producer-endpoints-overwritten](bugs/operations/producer-endpoints-overwritten.md): `cluster remove` overwrote `producer_endpoints`
- [prover-ignores-stop-signal](bugs/operations/prover-ignores-stop-signal.md): A prover ignored stop signals until its segment was proven
- [reinstallation-keeps-outdated-start-id](bugs/operations/reinstallation-keeps-outdated-start-id.md): A second installation kept an outdated start id
- [removal-reports-no-online-holder](bugs/operations/removal-reports-no-online-holder.md): `cluster remove` reports no holder online
- [replaced-producers-unreachable](bugs/operations/replaced-producers-unreachable.md): No command found a local cluster whose producers had all been replaced
- [restart-hides-stall](bugs/operations/restart-hides-stall.md): A restart hid a stall without a release quorum
- [restart-reported-validators-missing](bugs/operations/restart-reported-validators-missing.md): Running validators were reported missing after the holders restarted
- [retry-counter-counts-weights](bugs/operations/retry-counter-counts-weights.md): `forwarding_retries_total` counted weights
- [review-missed-halting-changes](bugs/operations/review-missed-halting-changes.md): The review did not warn of four changes that halt the chain
- [rolling-upgrade-procedure](bugs/operations/rolling-upgrade-procedure.md): The documented upgrade from 0.2.0 failed
- [settings-that-stop-payments](bugs/operations/settings-that-stop-payments.md): Accepted settings stopped all payments
- [stake-low-after-membership-change](bugs/operations/stake-low-after-membership-change.md): `diagnose` reported `stake_low` after each membership change
- [stake-low-names-no-validator](bugs/operations/stake-low-names-no-validator.md): `diagnose` reported `stake_low` and named no validator
- [stall-without-release-quorum](bugs/operations/stall-without-release-quorum.md): A ledger without receipts was not reported as stalled
- [stop-signal-during-start](bugs/operations/stop-signal-during-start.md): SIGTERM during a start was not a graceful stop
- [stopping-a-copied-cluster](bugs/operations/stopping-a-copied-cluster.md): `cluster down` on a copy stopped the original
- [temporary-path-symbolic-link](bugs/operations/temporary-path-symbolic-link.md): `token issue` wrote through a symbolic link at the registry's temporary path
- [unread-standard-error](bugs/operations/unread-standard-error.md): A node hung while nobody read its standard error
- [unrecorded-node-process](bugs/operations/unrecorded-node-process.md): An interrupted `cluster up` left a node that `cluster down` missed
- [upgrade-refused-idle-interval](bugs/operations/upgrade-refused-idle-interval.md): A valid configuration of 0.2.0 no longer started
- [wrong-clock-distorts-ages](bugs/operations/wrong-clock-distorts-ages.md): One wrong clock hid a stall or reported a backlog
- [zero-scrub-interval](bugs/operations/zero-scrub-interval.md): `scrub_interval_ms = 0` hung the producer

## bugs/payouts

- [amendment-ignored-later-batches-of-predecessor](bugs/payouts/amendment-ignored-later-batches-of-predecessor.md): An amendment paid an invoice that its predecessor had paid since
- [balance-files-misread](bugs/payouts/balance-files-misread.md): Balance and genesis account files were misread
- [begun-payout-with-grouped-ids-refused](bugs/payouts/begun-payout-with-grouped-ids-refused.md): A payout with `1,042` in its ids could not continue before its first final row
- [bench-replaced-results](bugs/payouts/bench-replaced-results.md): The outputs of `bench` replaced a payout's results
- [camt-ids-and-self-payments](bugs/payouts/camt-ids-and-self-payments.md): camt.053 repeated a statement id, and omitted payments to oneself
- [cell-format-showed-another-value](bugs/payouts/cell-format-showed-another-value.md): A cell's format showed another text, scale or currency than was paid
- [country-before-currency-name](bugs/payouts/country-before-currency-name.md): "SA Rand" was paid in dollars, and "whole dollars" was refused
- [csv-second-readings](bugs/payouts/csv-second-readings.md): The other rows of a file decide between two readings of one
- [dry-run-skipped-approvals](bugs/payouts/dry-run-skipped-approvals.md): A dry run ignored approvals, and an expired approval left a pending report
- [foreign-currency-paid](bugs/payouts/foreign-currency-paid.md): A file in another currency was paid in the sender's
- [further-date-and-unit-forms](bugs/payouts/further-date-and-unit-forms.md): Two more forms of dates, and two of units, passed
- [genesis-short-row](bugs/payouts/genesis-short-row.md): A short row of genesis balances took another column's number
- [genesis-split-balance-with-unit](bugs/payouts/genesis-split-balance-with-unit.md): A genesis balance of `2,500 USD` was read as 2
- [grand-total-with-ordinary-id-paid](bugs/payouts/grand-total-with-ordinary-id-paid.md): A grand total passed if its id had a digit or its recipient was an address
- [grouped-id-paid-again](bugs/payouts/grouped-id-paid-again.md): A row first paid with `1,042` in its id was paid again as `1042`
- [illegible-cells-paid](bugs/payouts/illegible-cells-paid.md): Cells that no reviewer could read were paid
- [localized-month-changed-id](bugs/payouts/localized-month-changed-id.md): A month that a spreadsheet rewrote in another language changed the id
- [lost-non-payment-paid](bugs/payouts/lost-non-payment-paid.md): After a restore, a repeated payout paid rows that its results listed as cancelled or failed
- [merged-and-hidden-cells](bugs/payouts/merged-and-hidden-cells.md): Merged cells counted only for their first row, and hidden rows were paid
- [message-id-refused-as-date](bugs/payouts/message-id-refused-as-date.md): A pain.001 whose id resembled a date could not be paid
- [misread-under-own-control-values](bugs/payouts/misread-under-own-control-values.md): Control values from a misread file confirmed totals and split amounts
- [more-spellings-of-units-and-senders](bugs/payouts/more-spellings-of-units-and-senders.md): Split amounts, units and senders in further spellings were paid
- [new-message-reported-paid](bugs/payouts/new-message-reported-paid.md): A new pain.001 that reused its ids and results file got ACSC without a payment
- [note-between-line-breaks-refused](bugs/payouts/note-between-line-breaks-refused.md): A quoted note between two line breaks was refused
- [number-after-currency-ignored](bugs/payouts/number-after-currency-ignored.md): The title `Amounts in USD 10` passed
- [numbered-copy-changed-cells](bugs/payouts/numbered-copy-changed-cells.md): `add-ids` turned text into formulas, and refused cells into payable text
- [numbered-copy-had-rounded-amount](bugs/payouts/numbered-copy-had-rounded-amount.md): `add-ids` copied an amount that the spreadsheet had rounded
- [numbered-copy-lost-its-precision](bugs/payouts/numbered-copy-lost-its-precision.md): The copy of `add-ids` hid a rounded amount in a currency with over three decimals
- [numbered-ids-refused-as-dates](bugs/payouts/numbered-ids-refused-as-dates.md): `add-ids` wrote ids that a payout refused
- [numeric-currency-after-a-neutral-word](bugs/payouts/numeric-currency-after-a-neutral-word.md): A numeric currency code passed after a neutral word or a line break
- [numeric-footer-formula-refused](bugs/payouts/numeric-footer-formula-refused.md): A library's workbook with the total `=C3+C4` was refused
- [numeric-unit-ignored](bugs/payouts/numeric-unit-ignored.md): A numeric currency code or scale was ignored
- [ordinary-files-refused-as-misread](bugs/payouts/ordinary-files-refused-as-misread.md): New checks refused ordinary payout files
- [ordinary-files-refused](bugs/payouts/ordinary-files-refused.md): Ordinary spreadsheet files were refused
- [other-output-replaced-results](bugs/payouts/other-output-replaced-results.md): Another command replaced the results of a payout
- [paused-run-replaced-results](bugs/payouts/paused-run-replaced-results.md): A paused run replaced later results, and its pain.002 rejected a paid transfer
- [payout-after-hides-later-amendment](bugs/payouts/payout-after-hides-later-amendment.md): `--after` hid a later amendment of an older payout
- [payout-after-hides-old-skipped-row](bugs/payouts/payout-after-hides-old-skipped-row.md): `--amend --after` paid the row that 0.2.0 had skipped
- [payout-ambiguous-revision](bugs/payouts/payout-ambiguous-revision.md): Three kinds of revised reference were paid again
- [payout-amend-equals-older-file](bugs/payouts/payout-amend-equals-older-file.md): An amendment that equalled an older file reported that payout's receipts
- [payout-amend-selects-wrong-payout](bugs/payouts/payout-amend-selects-wrong-payout.md): An unnamed `--amend` selected an unrelated payout
- [payout-amended-pending-row-paid-twice](bugs/payouts/payout-amended-pending-row-paid-twice.md): Correcting a pending row paid both versions
- [payout-amendment-after-conflict](bugs/payouts/payout-amendment-after-conflict.md): An amendment was refused after a failed transfer took a row's nonce
- [payout-amount-beside-percentage](bugs/payouts/payout-amount-beside-percentage.md): A file with `Amount` and `Amount (%)` could not be paid
- [payout-amount-hidden-by-ignored-column](bugs/payouts/payout-amount-hidden-by-ignored-column.md): `--ignore-column 'Amount (%)'` hides `Amount` too
- [payout-busy-recipient](bugs/payouts/payout-busy-recipient.md): A recipient with many nonce ranges stopped a payout
- [payout-cache-after-restore](bugs/payouts/payout-cache-after-restore.md): After a restore, an old cache paid a file twice
- [payout-cache-exceeds-query-quota](bugs/payouts/payout-cache-exceeds-query-quota.md): A wallet's second payout failed under a very small query quota
- [payout-cache-overrides-cosigned-height](bugs/payouts/payout-cache-overrides-cosigned-height.md): `--cosigned-from-height` had no effect with a cache
- [payout-cancelled-row-paid-after-sorting](bugs/payouts/payout-cancelled-row-paid-after-sorting.md): A cancelled row was paid if the file was continued in another order
- [payout-cancelled-row-verifies-as-applied](bugs/payouts/payout-cancelled-row-verifies-as-applied.md): A cancelled row verified as `applied`
- [payout-checkpoint-without-cache](bugs/payouts/payout-checkpoint-without-cache.md): With `--checkpoint` and no cache, a wallet with earlier payouts could not pay
- [payout-compared-blocks-lost](bugs/payouts/payout-compared-blocks-lost.md): A payout relied on a comparison with blocks that a restore had lost
- [payout-concurrent-permuted-fields](bugs/payouts/payout-concurrent-permuted-fields.md): Two concurrent files with permuted extra fields both succeeded
- [payout-concurrent-skip-paid](bugs/payouts/payout-concurrent-skip-paid.md): Of two concurrent `--skip-paid` runs, one reported paid rows as unpaid
- [payout-concurrent-transfer-not-seen](bugs/payouts/payout-concurrent-transfer-not-seen.md): A transfer during a payout was not seen
- [payout-conflict-retries-failed-rows](bugs/payouts/payout-conflict-retries-failed-rows.md): A nonce conflict retried the rows that had failed
- [payout-continuation-checks](bugs/payouts/payout-continuation-checks.md): A continued payout did not check the funds, and a sorted, paid file was not recognized
- [payout-cosigned-height-awaits-timeouts](bugs/payouts/payout-cosigned-height-awaits-timeouts.md): `--cosigned-from-height` waited for two timeouts
- [payout-cosigned-height-omits-intact-blocks](bugs/payouts/payout-cosigned-height-omits-intact-blocks.md): `--cosigned-from-height` omitted the intact blocks below a lost one
- [payout-cosigned-height-with-indexed-block](bugs/payouts/payout-cosigned-height-with-indexed-block.md): `--cosigned-from-height` failed on a lost block that was still indexed
- [payout-crossed-fields-of-equal-rows](bugs/payouts/payout-crossed-fields-of-equal-rows.md): Equal rows with crossed extra fields had one layout digest
- [payout-entry-resent-after-restore](bugs/payouts/payout-entry-resent-after-restore.md): A payout sent its entry and rows to a chain that had lost the preceding entry
- [payout-extra-fields-share-identity](bugs/payouts/payout-extra-fields-share-identity.md): Two unnamed files with permuted extra fields had one identity
- [payout-full-width-punctuation](bugs/payouts/payout-full-width-punctuation.md): Full-width punctuation hid a revision marker
- [payout-invalid-sender-address](bugs/payouts/payout-invalid-sender-address.md): A payout ignored a mistyped address in a sender column
- [payout-labels-of-supplier-names](bugs/payouts/payout-labels-of-supplier-names.md): A supplier's name hid a totals row, or was taken for one
- [payout-later-revisions](bugs/payouts/payout-later-revisions.md): `v10` after `v9`, and combined markers, were paid again
- [payout-leading-and-minor-versions](bugs/payouts/payout-leading-and-minor-versions.md): Revisions with a leading or minor version were paid again
- [payout-legs-not-compared](bugs/payouts/payout-legs-not-compared.md): The repeat check did not see `transfer --legs`
- [payout-lost-batch-paid-twice](bugs/payouts/payout-lost-batch-paid-twice.md): After a restore, `--skip-paid` and the first run paid the same rows
- [payout-lost-batch-shorter-file](bugs/payouts/payout-lost-batch-shorter-file.md): After a restore, `--skip-paid` with a shorter file cancels too few nonces
- [payout-lost-batch-without-payment](bugs/payouts/payout-lost-batch-without-payment.md): After a restore, two runs pay the same rows if the second counts no payment
- [payout-lost-block](bugs/payouts/payout-lost-block.md): One lost block stops the payouts of every wallet
- [payout-lost-receipts-reported](bugs/payouts/payout-lost-receipts-reported.md): A payout still reported receipts of lost blocks
- [payout-lost-wallet-reported-paid](bugs/payouts/payout-lost-wallet-reported-paid.md): A payout reports paid rows after a restore has lost its wallet
- [payout-more-malformed-rows](bugs/payouts/payout-more-malformed-rows.md): A row's trailing delimiter and two amount terminators hide malformed rows
- [payout-name-separator-beside-cjk-word](bugs/payouts/payout-name-separator-beside-cjk-word.md): A separator beside a CJK word made a new payout
- [payout-names-in-non-ascii-digits](bugs/payouts/payout-names-in-non-ascii-digits.md): Two payout names in non-ASCII digits were one name
- [payout-next-period-adopts-interrupted](bugs/payouts/payout-next-period-adopts-interrupted.md): The next period's file finished an interrupted payout
- [payout-obligation-model](bugs/payouts/payout-obligation-model.md): Testing payouts against hidden obligations
- [payout-old-amendment-counted-twice](bugs/payouts/payout-old-amendment-counted-twice.md): A transfer that an amendment of 0.2.0 had added to January counted for February too
- [payout-old-key-without-extra-columns](bugs/payouts/payout-old-key-without-extra-columns.md): A cancelled or replaced unnamed payout of 0.1.0 was paid if its file had an extra column
- [payout-old-skip-counted-twice](bugs/payouts/payout-old-skip-counted-twice.md): A transfer that 0.2.0 had counted for January counted for February too
- [payout-old-skip-counts-earlier-period](bugs/payouts/payout-old-skip-counts-earlier-period.md): A payout of 0.2.0 with a skipped row counted last month's salary
- [payout-old-skip-without-entry](bugs/payouts/payout-old-skip-without-entry.md): A repeated `--retry-failed --skip-paid` paid the row that 0.2.0 had skipped
- [payout-old-skipped-rows](bugs/payouts/payout-old-skipped-rows.md): An amendment paid the row that 0.2.0 had skipped
- [payout-ordinary-rows-refused](bugs/payouts/payout-ordinary-rows-refused.md): The stricter checks of rows and references refuse ordinary files
- [payout-other-name-pays-again](bugs/payouts/payout-other-name-pays-again.md): Another spelling of a name paid the file again
- [payout-outage-discards-receipts](bugs/payouts/payout-outage-discards-receipts.md): An outage discarded the receipts of a payout
- [payout-own-query-debt](bugs/payouts/payout-own-query-debt.md): Under a query quota, a large payout failed on every run
- [payout-paying-to-column](bugs/payouts/payout-paying-to-column.md): A column `Paying to` was taken for the sender's
- [payout-pending-leg-without-net-change](bugs/payouts/payout-pending-leg-without-net-change.md): A continued payout missed a pending leg that a credit offset
- [payout-pending-transfer-not-seen](bugs/payouts/payout-pending-transfer-not-seen.md): A pending credit hid a pending transfer
- [payout-percent-column](bugs/payouts/payout-percent-column.md): A payout read a column of percentages as money
- [payout-producer-hides-payment](bugs/payouts/payout-producer-hides-payment.md): One producer could hide a payment from the repeat check
- [payout-promises-of-0.2.0](bugs/payouts/payout-promises-of-0.2.0.md): Where the payout manual promises less than that of 0.2.0
- [payout-reconnect-exceeds-quota](bugs/payouts/payout-reconnect-exceeds-quota.md): A disconnection failed a payout under a small query quota
- [payout-reference-stems](bugs/payouts/payout-reference-stems.md): Revised references are compared by their stems
- [payout-remaining-full-width-separators](bugs/payouts/payout-remaining-full-width-separators.md): Further full-width separators hid a revision marker
- [payout-revision-bracket-variants](bugs/payouts/payout-revision-bracket-variants.md): Spaces or punctuation at brackets hide a revised reference
- [payout-revision-marker-separator](bugs/payouts/payout-revision-marker-separator.md): A marker's separator hid a revised reference
- [payout-revision-punctuation-and-case](bugs/payouts/payout-revision-punctuation-and-case.md): Two forms of a revised reference were not recognized
- [payout-row-nonce-transfer-paid-twice](bugs/payouts/payout-row-nonce-transfer-paid-twice.md): A row that `transfer` paid with the row's nonce was paid again
- [payout-running-through-restore](bugs/payouts/payout-running-through-restore.md): A payout reported rows as paid that a restore had lost
- [payout-scans-sdk-fence](bugs/payouts/payout-scans-sdk-fence.md): Each SDK restart added minutes to a payout under a query quota
- [payout-sender-and-account-columns](bugs/payouts/payout-sender-and-account-columns.md): Columns of the payer and of the account were ignored
- [payout-shared-stem-quadratic](bugs/payouts/payout-shared-stem-quadratic.md): Rows that shared a stem with payments took quadratic time
- [payout-shifted-fields](bugs/payouts/payout-shifted-fields.md): `1,250/=` paid 1, and a short row paid its reference
- [payout-signs-escaped-reference](bugs/payouts/payout-signs-escaped-reference.md): A reference that was copied from a results file was paid twice
- [payout-skip-paid-cancels-other-payout](bugs/payouts/payout-skip-paid-cancels-other-payout.md): After a restore, `--skip-paid` cancels the rows of a concurrent payout
- [payout-skip-paid-counts-earlier-period](bugs/payouts/payout-skip-paid-counts-earlier-period.md): `--skip-paid` counted last month's salaries
- [payout-skip-paid-counts-earlier-retry](bugs/payouts/payout-skip-paid-counts-earlier-retry.md): `--skip-paid` counted January's retry for February
- [payout-skip-paid-counts-later-period](bugs/payouts/payout-skip-paid-counts-later-period.md): `--skip-paid` counted February's salary for January's failed row
- [payout-skip-paid-counts-later-subset](bugs/payouts/payout-skip-paid-counts-later-subset.md): January's retry counted a February that had only its failed rows
- [payout-skip-reads-entry-before-checkpoint](bugs/payouts/payout-skip-reads-entry-before-checkpoint.md): `--skip-paid --checkpoint` failed with `before_checkpoint` after an upgrade
- [payout-skipped-rows-forgotten](bugs/payouts/payout-skipped-rows-forgotten.md): A payout forgot the rows that it had skipped
- [payout-skipped-transfer-matches-other-row](bugs/payouts/payout-skipped-transfer-matches-other-row.md): `--skip-paid` was refused with the advice to add `--skip-paid`
- [payout-small-query-quota](bugs/payouts/payout-small-query-quota.md): A small query quota stopped a payout of one row
- [payout-split-amount-before-compound-text](bugs/payouts/payout-split-amount-before-compound-text.md): Punctuation hid a split amount
- [payout-split-amount-before-remark](bugs/payouts/payout-split-amount-before-remark.md): Further text hid a split amount with decimals or a unit
- [payout-split-amount-with-dash](bugs/payouts/payout-split-amount-with-dash.md): The unquoted amount `1,250.-` paid 1
- [payout-split-amount-with-unit](bugs/payouts/payout-split-amount-with-unit.md): `1,12,50 €` paid 12 dollars
- [payout-split-cleared-by-unrelated-row](bugs/payouts/payout-split-cleared-by-unrelated-row.md): An unrelated note cleared a split amount
- [payout-stem-regressions](bugs/payouts/payout-stem-regressions.md): Comparing stems paid revisions that had been refused
- [payout-subtotal-with-recipient](bugs/payouts/payout-subtotal-with-recipient.md): Subtotals with a recipient were paid, and `TotalEnergies` was refused
- [payout-subtotals](bugs/payouts/payout-subtotals.md): Subtotal rows were paid, and three smaller misreadings
- [payout-superseded-amendment](bugs/payouts/payout-superseded-amendment.md): A superseded `--amend` run paid a withdrawn row
- [payout-text-after-amount-terminator](bugs/payouts/payout-text-after-amount-terminator.md): `1,250/- only` paid 1, and `--integer-amounts` refused an ordinal
- [payout-title-misread](bugs/payouts/payout-title-misread.md): A title selected the wrong currency or scale
- [payout-token-quota](bugs/payouts/payout-token-quota.md): Under a quota, a payout failed on every repetition
- [payout-total-above-labelled-rows](bugs/payouts/payout-total-above-labelled-rows.md): A labelled payment hid the totals row above it
- [payout-total-with-repeated-label](bugs/payouts/payout-total-with-repeated-label.md): A total with the previous row's label is paid
- [payout-trailing-delimiter-hides-short-row](bugs/payouts/payout-trailing-delimiter-hides-short-row.md): A trailing delimiter hid a short row
- [payout-two-edited-fields](bugs/payouts/payout-two-edited-fields.md): An unnamed file with two edited fields in every row is paid again
- [payout-two-revisions-of-one-reference](bugs/payouts/payout-two-revisions-of-one-reference.md): Two revisions of one reference hid each other
- [payout-unknown-unit-abbreviation](bugs/payouts/payout-unknown-unit-abbreviation.md): `Amount (RM)` was paid in dollars
- [payout-unreachable-search](bugs/payouts/payout-unreachable-search.md): Two cases of `--skip-paid` had lost their tests
- [payout-upgraded-name-pays-again](bugs/payouts/payout-upgraded-name-pays-again.md): A name that version 0.1.0 recorded paid again in another case
- [payout-verification-under-quota](bugs/payouts/payout-verification-under-quota.md): A payout under two quotas ends long after its last row
- [qualified-currency-paid](bugs/payouts/qualified-currency-paid.md): "NZ dollar" was paid as US dollars, and "Wei Dong" was refused
- [reformatted-id-paid-again](bugs/payouts/reformatted-id-paid-again.md): A row whose date or number was reformatted was paid again
- [refusals-advised-changing-paid-ids](bugs/payouts/refusals-advised-changing-paid-ids.md): Refusals advised changing paid ids, or an impossible move
- [revision-markers-of-several-tokens](bugs/payouts/revision-markers-of-several-tokens.md): A corrected file with `rev 2` in its references was paid again
- [rows-identified-by-line](bugs/payouts/rows-identified-by-line.md): One edited transfer of a pain.001 on one line made all count as edited
- [serial-date-paid-again](bugs/payouts/serial-date-paid-again.md): A row whose date became a serial number was paid again
- [split-amounts-and-totals-rows](bugs/payouts/split-amounts-and-totals-rows.md): Split amounts and totals rows were paid
- [subtotal-with-plain-recipient-paid](bugs/payouts/subtotal-with-plain-recipient-paid.md): Subtotals were accepted if the control values included them
- [title-unit-ignored](bugs/payouts/title-unit-ignored.md): A title that stated another currency or unit was ignored
- [totals-row-with-recipient-paid](bugs/payouts/totals-row-with-recipient-paid.md): A totals row with an id and a recipient was paid
- [totals-row-without-a-known-label](bugs/payouts/totals-row-without-a-known-label.md): A totals row was paid although its amount was the sum of its group
- [transfer-writes-payout-log](bugs/payouts/transfer-writes-payout-log.md): `transfer` could write an entry of the payout log
- [twelve-hour-date-changed-id](bugs/payouts/twelve-hour-date-changed-id.md): Two more forms of a rewritten date changed the id
- [two-candidate-columns](bugs/payouts/two-candidate-columns.md): The wrong of two columns was paid
- [uncomputed-formula-read-as-zero](bugs/payouts/uncomputed-formula-read-as-zero.md): A formula that was never computed was read as 0 or as empty
- [unit-hidden-in-title-cell](bugs/payouts/unit-hidden-in-title-cell.md): A title's formula or number format hid its unit
- [unit-in-format-of-uncomputed-total](bugs/payouts/unit-in-format-of-uncomputed-total.md): A total's number format hid its unit if the formula was uncomputed
- [unit-in-numbers-and-column-names](bugs/payouts/unit-in-numbers-and-column-names.md): Numeric scales and programmers' column names passed the check of units
- [unknown-unit-in-title-paid](bugs/payouts/unknown-unit-in-title-paid.md): A unit that no list had, or that a cell did not store, was ignored
- [valid-tables-refused-or-slow](bugs/payouts/valid-tables-refused-or-slow.md): A reference with bars broke its results, an empty column name was refused, and a small workbook took 12 s

## bugs/proving

- [lent-threads-of-a-failed-site](bugs/proving/lent-threads-of-a-failed-site.md): A producer whose provers were lent offered the threads of a failed site

## bugs/sdk

- [account-read-needed-an-old-header](bugs/sdk/account-read-needed-an-old-header.md): The SDK could not read an account with an old recovery request
- [balance-after-restore-is-older](bugs/sdk/balance-after-restore-is-older.md): After a lossy restore, `prove_balance()` returned an older balance
- [clients-take-current-blocks-for-lost](bugs/sdk/clients-take-current-blocks-for-lost.md): Clients took current blocks for lost ones
- [old-lost-receipt-replayed](bugs/sdk/old-lost-receipt-replayed.md): A producer could replay a receipt that an undeclared rollback had lost
- [old-nonce-senders-proved-serially](bugs/sdk/old-nonce-senders-proved-serially.md): The SDK proved the senders of old nonces one after another
- [only-url-omits-cancelling-entries](bugs/sdk/only-url-omits-cancelling-entries.md): A client's only producer could omit entries that cancel out
- [pruned-header-hid-a-restore](bugs/sdk/pruned-header-hid-a-restore.md): A producer that had pruned the client's header was used without a check
- [recovery-due-time-lacked-pauses](bugs/sdk/recovery-due-time-lacked-pauses.md): The SDK's due time of a key recovery preceded its request
- [sdk-account-stream-blocked](bugs/sdk/sdk-account-stream-blocked.md): An exchange ended an account's verified stream
- [sdk-added-reference-repeats-key](bugs/sdk/sdk-added-reference-repeats-key.md): A key paid again with an added reference after its store was replaced
- [sdk-anchor-raised-unchecked](bugs/sdk/sdk-anchor-raised-unchecked.md): An SDK store forgot a restore of the cluster
- [sdk-batch-on-slow-uplink](bugs/sdk/sdk-batch-on-slow-uplink.md): A large batch made no progress on a slow uplink
- [sdk-batch-reports-lost-rows](bugs/sdk/sdk-batch-reports-lost-rows.md): A batch that ran through a restore of the cluster reported lost rows as paid
- [sdk-batch-returns-late](bugs/sdk/sdk-batch-returns-late.md): A batch returns minutes after its last row if one of two URLs is silent
- [sdk-client-refuses-restored-chain](bugs/sdk/sdk-client-refuses-restored-chain.md): A running SDK client times out after a restore of the cluster
- [sdk-commit-after-restore](bugs/sdk/sdk-commit-after-restore.md): A commit that reached a restored store hid a payment
- [sdk-connection-reset-skips-import](bugs/sdk/sdk-connection-reset-skips-import.md): One connection reset made the SDK pay twice
- [sdk-continues-after-rollback](bugs/sdk/sdk-continues-after-rollback.md): After a rollback, the SDK kept paying on the new chain, or only timed out
- [sdk-copied-store-pays-twice](bugs/sdk/sdk-copied-store-pays-twice.md): A copied store paid a key twice
- [sdk-cosigner-key-unchecked](bugs/sdk/sdk-cosigner-key-unchecked.md): The SDK paid an old exchange again under a cosigner's key
- [sdk-damaged-store-pays-twice](bugs/sdk/sdk-damaged-store-pays-twice.md): A `FileStore` that was copied under load paid final keys again
- [sdk-database-restored-under-worker](bugs/sdk/sdk-database-restored-under-worker.md): A database that was restored under a running worker paid a final key again
- [sdk-deal-search-gaps](bugs/sdk/sdk-deal-search-gaps.md): The SDK's search missed three kinds of repeated deal
- [sdk-deal-search-incomplete](bugs/sdk/sdk-deal-search-incomplete.md): The SDK sent a deal although its search was incomplete
- [sdk-deal-under-query-quota](bugs/sdk/sdk-deal-under-query-quota.md): A deal times out under a low query quota
- [sdk-exiting-worker-blocks-store](bugs/sdk/sdk-exiting-worker-blocks-store.md): A worker that exited blocked every worker of its store
- [sdk-expired-call-blocks-batch](bugs/sdk/sdk-expired-call-blocks-batch.md): One expired call kept its whole batch from being sent
- [sdk-failed-commit-ends-process](bugs/sdk/sdk-failed-commit-ends-process.md): A failed commit of the store ended the process
- [sdk-failed-key-executes-later](bugs/sdk/sdk-failed-key-executes-later.md): A failed key executed with a new store
- [sdk-false-header-hash](bugs/sdk/sdk-false-header-hash.md): One producer could make the SDK report a restore
- [sdk-false-pending-status](bugs/sdk/sdk-false-pending-status.md): One URL of three reported a failed key as `pending`
- [sdk-false-quota-refusals](bugs/sdk/sdk-false-quota-refusals.md): One of two URLs blocks the SDK with false quota refusals
- [sdk-fence-exhausts-leaf-budget](bugs/sdk/sdk-fence-exhausts-leaf-budget.md): The fences after a recovery exhausted `nonce_leaf_budget`
- [sdk-fence-exhausts-quota](bugs/sdk/sdk-fence-exhausts-quota.md): Each start of a wallet spent 1,024 queries on its own fence
- [sdk-fence-skips-lost-window](bugs/sdk/sdk-fence-skips-lost-window.md): The fence after a restore skipped a lost window without cancelling it
- [sdk-final-key-waits](bugs/sdk/sdk-final-key-waits.md): Final keys timed out while finality stalled
- [sdk-first-nonce-not-applied](bugs/sdk/sdk-first-nonce-not-applied.md): A wallet paid below its `firstNonce`
- [sdk-foreign-receipt-reported-as-own](bugs/sdk/sdk-foreign-receipt-reported-as-own.md): Another program's equal transfer was reported as the key's payment
- [sdk-gaps-never-cancelled](bugs/sdk/sdk-gaps-never-cancelled.md): Above the nonce budget, a full wallet never cancelled its gaps
- [sdk-header-proof-ignores-abort](bugs/sdk/sdk-header-proof-ignores-abort.md): A stream ignored its abort while it proved a header
- [sdk-header-queries-starve-under-quota](bugs/sdk/sdk-header-queries-starve-under-quota.md): Header queries starved each other under a quota
- [sdk-high-nonce-disables-wallet](bugs/sdk/sdk-high-nonce-disables-wallet.md): One transfer with a very high nonce disabled the SDK for a wallet
- [sdk-import-original-of-another-wallet](bugs/sdk/sdk-import-original-of-another-wallet.md): The SDK timed out on an imported key whose original was not the wallet's payment
- [sdk-import-request-per-cancellation](bugs/sdk/sdk-import-request-per-cancellation.md): An import sent one request for each cancellation
- [sdk-import-short-cancellations-quota](bugs/sdk/sdk-import-short-cancellations-quota.md): Short cancellations exhausted a query quota during an import
- [sdk-invalid-key-unresolved](bugs/sdk/sdk-invalid-key-unresolved.md): An invalid public key was unresolved on every call
- [sdk-invisible-restore](bugs/sdk/sdk-invisible-restore.md): A restore that kept `instanceId` repeated a payment in flight
- [sdk-leg-currency-unbatched-queries](bugs/sdk/sdk-leg-currency-unbatched-queries.md): Each leg's currency check sent its own queries
- [sdk-leg-paid-again](bugs/sdk/sdk-leg-paid-again.md): The SDK paid again what a leg had paid
- [sdk-long-statement-under-quota](bugs/sdk/sdk-long-statement-under-quota.md): A deal with a long statement times out under a query quota
- [sdk-lookup-exceeds-timeout](bugs/sdk/sdk-lookup-exceeds-timeout.md): A payment outlasted its `timeoutMs`
- [sdk-lost-chain-wins-dispute](bugs/sdk/sdk-lost-chain-wins-dispute.md): A lost chain won a dispute about a header
- [sdk-lost-conflict-receipt](bugs/sdk/sdk-lost-conflict-receipt.md): A restore that lost a nonce's cancellation made two workers pay one key
- [sdk-lost-deal-cursor](bugs/sdk/sdk-lost-deal-cursor.md): The deal search skipped a deal below a cursor that a restore had lost
- [sdk-lost-deal-refused](bugs/sdk/sdk-lost-deal-refused.md): A wallet refused a deal that a restore had lost
- [sdk-lost-receipt-failed-query](bugs/sdk/sdk-lost-receipt-failed-query.md): One failed header query let a lying URL confirm a lost receipt
- [sdk-lost-receipt-hidden-recovery](bugs/sdk/sdk-lost-receipt-hidden-recovery.md): One reset at each honest URL hid a recovery from a new client
- [sdk-lost-receipt-new-client](bugs/sdk/sdk-lost-receipt-new-client.md): A new client accepted the receipt of a lost block
- [sdk-lost-receipt-replayed](bugs/sdk/sdk-lost-receipt-replayed.md): A replayed receipt of a lost block counted as a payment
- [sdk-lost-receipt-retry-regressions](bugs/sdk/sdk-lost-receipt-retry-regressions.md): Repeated header checks delayed or blocked payments after a recovery
- [sdk-lost-transaction-delivered](bugs/sdk/sdk-lost-transaction-delivered.md): A transaction of a lost window repeated a payment after a restore
- [sdk-missing-response-ends-wait](bugs/sdk/sdk-missing-response-ends-wait.md): A missing response ended the wait for a pending transfer
- [sdk-new-store-header-unsynced](bugs/sdk/sdk-new-store-header-unsynced.md): A power loss could leave a new `FileStore` unopenable
- [sdk-old-worker-repeats-key](bugs/sdk/sdk-old-worker-repeats-key.md): A worker of 0.2.0 paid again what a new worker had paid
- [sdk-opening-store-discards-commit](bugs/sdk/sdk-opening-store-discards-commit.md): Opening a `FileStore` discarded a commit of another process
- [sdk-other-sender-starves-wallet](bugs/sdk/sdk-other-sender-starves-wallet.md): Another sender starved the SDK
- [sdk-own-missing-receipt-blocks-wallet](bugs/sdk/sdk-own-missing-receipt-blocks-wallet.md): A pruned or lost receipt of the store's last payment blocked the wallet
- [sdk-own-redemption-repeated](bugs/sdk/sdk-own-redemption-repeated.md): An issuer's redemption from its own wallet executed twice
- [sdk-paused-producer-hides-archive](bugs/sdk/sdk-paused-producer-hides-archive.md): A paused producer made a repeated SDK key fail with `pruned`
- [sdk-payment-in-flight-during-restore](bugs/sdk/sdk-payment-in-flight-during-restore.md): A payment in flight during a restore of the cluster was paid twice
- [sdk-payout-rows-paid-again](bugs/sdk/sdk-payout-rows-paid-again.md): The SDK paid again what `payout` had paid
- [sdk-pending-deal-repeated](bugs/sdk/sdk-pending-deal-repeated.md): The SDK repeated a deal that was pending
- [sdk-pending-transfer-repeated](bugs/sdk/sdk-pending-transfer-repeated.md): The SDK repeated another program's pending transfer
- [sdk-pruned-anchor-hides-restore](bugs/sdk/sdk-pruned-anchor-hides-restore.md): A store paid twice after a restore if its anchor was pruned
- [sdk-pruned-never-reported](bugs/sdk/sdk-pruned-never-reported.md): The SDK's handling of `pruned` never ran
- [sdk-pruned-receipt-hides-others](bugs/sdk/sdk-pruned-receipt-hides-others.md): A missing receipt counted as another payment
- [sdk-query-quota-blocks-import](bugs/sdk/sdk-query-quota-blocks-import.md): A query quota kept a new store from paying
- [sdk-quota-skips-confirmation](bugs/sdk/sdk-quota-skips-confirmation.md): A quota refusal let one lying producer cause a double payment
- [sdk-read-only-repeated-batch](bugs/sdk/sdk-read-only-repeated-batch.md): A read-only token could not repeat a paid batch under a query quota
- [sdk-read-retains-deadline](bugs/sdk/sdk-read-retains-deadline.md): The SDK retained memory for every read
- [sdk-reader-limit](bugs/sdk/sdk-reader-limit.md): Only 126 processes could share a store
- [sdk-recovered-url-ignored](bugs/sdk/sdk-recovered-url-ignored.md): A URL was ignored after a timeout, so one lying producer caused a double payment
- [sdk-reference-delays-other-payments](bugs/sdk/sdk-reference-delays-other-payments.md): A payment with a reference delays those without
- [sdk-refuses-mounted-key](bugs/sdk/sdk-refuses-mounted-key.md): The SDK refused a key file that Kubernetes mounts
- [sdk-repeated-batch-exhausts-quota](bugs/sdk/sdk-repeated-batch-exhausts-quota.md): A repeated batch starved under a query quota
- [sdk-repeated-issuance-refused](bugs/sdk/sdk-repeated-issuance-refused.md): Repeating an applied issuance threw `currency_invalid`
- [sdk-repeats-applied-deal](bugs/sdk/sdk-repeats-applied-deal.md): The SDK executed a deal again that the command had applied
- [sdk-replaced-data-file-crashes-worker](bugs/sdk/sdk-replaced-data-file-crashes-worker.md): Replacing a store's `data.mdb` crashed its running worker
- [sdk-request-read-late](bugs/sdk/sdk-request-read-late.md): A reused request object was read after the call had returned
- [sdk-response-exhausts-heap](bugs/sdk/sdk-response-exhausts-heap.md): One response exhausted the client's heap
- [sdk-restart-with-silent-url](bugs/sdk/sdk-restart-with-silent-url.md): A restarted wallet's first payment is slow if one of two URLs is silent
- [sdk-restore-before-anchor](bugs/sdk/sdk-restore-before-anchor.md): A restore right after a claim or a fence made the SDK pay twice
- [sdk-restored-store-not-fenced](bugs/sdk/sdk-restored-store-not-fenced.md): A restored store or a snapshot counted as its original
- [sdk-retries-resolve-no-row](bugs/sdk/sdk-retries-resolve-no-row.md): Retries of a batch on a slow link resolved no row
- [sdk-rotation-repeated](bugs/sdk/sdk-rotation-repeated.md): A repeated `rotateKey` reinstated a retired key
- [sdk-running-read-misses-restore](bugs/sdk/sdk-running-read-misses-restore.md): A read that ran during a restore timed out, and blamed honest producers
- [sdk-scoped-token-wrong-currency](bugs/sdk/sdk-scoped-token-wrong-currency.md): The SDK applied an amount in the wrong currency with a scoped token
- [sdk-second-producer-replays-receipt](bugs/sdk/sdk-second-producer-replays-receipt.md): A lost receipt was accepted from the second producer that was asked
- [sdk-second-restore-defeats-fence](bugs/sdk/sdk-second-restore-defeats-fence.md): A second restore of the same backups lets a lost transaction repeat a payment
- [sdk-signer-change-repeats-key](bugs/sdk/sdk-signer-change-repeats-key.md): `allowDuplicate` repeated a key of 0.1.0 after a change of signer
- [sdk-silent-cosigner](bugs/sdk/sdk-silent-cosigner.md): A silent cosigner blocked plain payments
- [sdk-silent-producer-blocks-import](bugs/sdk/sdk-silent-producer-blocks-import.md): A silent producer blocked a store whose last batch was pruned
- [sdk-silent-second-url](bugs/sdk/sdk-silent-second-url.md): A silent second URL delays each SDK payment
- [sdk-skip-advice-pays-twice](bugs/sdk/sdk-skip-advice-pays-twice.md): Following an error's `skippedNonces` paid twice
- [sdk-slow-signature-blocks-payments](bugs/sdk/sdk-slow-signature-blocks-payments.md): One slow signature failed unrelated payments
- [sdk-split-fence-exhausts-quota](bugs/sdk/sdk-split-fence-exhausts-quota.md): A split fence exhausted the query quota after a restart
- [sdk-stale-issuer-roles](bugs/sdk/sdk-stale-issuer-roles.md): A stale registry let 100 KWD be issued as 100,000 JPY
- [sdk-statement-cursor](bugs/sdk/sdk-statement-cursor.md): `readStatement` did not check that its cursor advances
- [sdk-store-after-cluster-restore](bugs/sdk/sdk-store-after-cluster-restore.md): After a restore of the cluster, an SDK store paid twice or reported another payment
- [sdk-store-opened-during-last-close](bugs/sdk/sdk-store-opened-during-last-close.md): A `FileStore` could not be opened after an opening overlapped its last close
- [sdk-store-process-runs-preloads](bugs/sdk/sdk-store-process-runs-preloads.md): A preload in `NODE_OPTIONS` blocked a worker thread's `FileStore`
- [sdk-stream-cursor-after-cluster-restore](bugs/sdk/sdk-stream-cursor-after-cluster-restore.md): A stream's cursor skipped credits after a restore of the cluster
- [sdk-stream-cursor-poisoned](bugs/sdk/sdk-stream-cursor-poisoned.md): One false cursor silenced a stream
- [sdk-stream-forged-fields](bugs/sdk/sdk-stream-forged-fields.md): The verified stream accepted a forged time and forged cosigners
- [sdk-stream-ignores-abort](bugs/sdk/sdk-stream-ignores-abort.md): An aborted stream went on during an outage
- [sdk-stream-on-slow-link](bugs/sdk/sdk-stream-on-slow-link.md): The SDK's stream yielded nothing on a slow link
- [sdk-stream-time-bounds](bugs/sdk/sdk-stream-time-bounds.md): The verified stream accepted forged time bounds
- [sdk-stream-truncated-under-quota](bugs/sdk/sdk-stream-truncated-under-quota.md): One producer could end a stream early under a query quota
- [sdk-surrogate-keys-share-reference](bugs/sdk/sdk-surrogate-keys-share-reference.md): Keys that differ in an unpaired surrogate shared a receipt
- [sdk-terminated-thread-blocks-store](bugs/sdk/sdk-terminated-thread-blocks-store.md): A terminated worker thread blocks every process of a `FileStore`
- [sdk-timestamp-nonces](bugs/sdk/sdk-timestamp-nonces.md): The SDK could not pay beside a sender that uses timestamps as nonces
- [sdk-unanchored-rows](bugs/sdk/sdk-unanchored-rows.md): A batch reported lost rows that no anchor covered
- [sdk-upgrade-needs-every-producer](bugs/sdk/sdk-upgrade-needs-every-producer.md): A store's upgrade waits for a stopped producer
- [sdk-upgrade-queries-pruned-fence](bugs/sdk/sdk-upgrade-queries-pruned-fence.md): A pruned fence delays a store's upgrade
- [sdk-upgrade-response-hangs](bugs/sdk/sdk-upgrade-response-hangs.md): One HTTP 101 response blocked a wallet
- [sdk-upgraded-store-misses-transfer](bugs/sdk/sdk-upgraded-store-misses-transfer.md): An upgraded store paid again what `transfer` had paid
- [sdk-wallet-invariants](bugs/sdk/sdk-wallet-invariants.md): The invariants of the SDK's wallet
- [sdk-workers-livelock](bugs/sdk/sdk-workers-livelock.md): Many workers of a custom store almost stopped paying

## bugs/storage

- [backfilled-index-not-flushed](bugs/storage/backfilled-index-not-flushed.md): A restart of all holders loses backfilled outcomes above a lost block
- [backup-omitted-token-revocations](bugs/storage/backup-omitted-token-revocations.md): A token that was revoked before a backup worked after the restore
- [backup-waited-for-dropped-blocks](bugs/storage/backup-waited-for-dropped-blocks.md): `backup` waited for blocks that a recovery had dropped
- [bad-sectors-in-headers-stop-every-start](bugs/storage/bad-sectors-in-headers-stop-every-start.md): Bad sectors in header files still stopped a node
- [block-damaged-in-memory](bugs/storage/block-damaged-in-memory.md): A block that was damaged in memory was stored as intact
- [certificate-repair-tore-header](bugs/storage/certificate-repair-tore-header.md): A power loss during the repair of a certificate destroyed an intact header
- [checked-segments-never-written](bugs/storage/checked-segments-never-written.md): Every start compared the whole history, and one bad page of headers stopped a holder
- [copy-ended-between-lock-and-start](bugs/storage/copy-ended-between-lock-and-start.md): A copy that ended between a recovery's lock and its start paid the wrong owner
- [corrupt-handover-ended-node](bugs/storage/corrupt-handover-ended-node.md): A corrupt hand-over could end a node
- [corrupt-handover-served-as-empty](bugs/storage/corrupt-handover-served-as-empty.md): A corrupt hand-over was served as an empty list
- [corrupt-reads-repaired-forever](bugs/storage/corrupt-reads-repaired-forever.md): A holder whose block reads were all corrupt stayed ready
- [derived-files-not-scrubbed](bugs/storage/derived-files-not-scrubbed.md): A corrupt derived file made every backup incomplete
- [download-dropped-uncertified-blocks](bugs/storage/download-dropped-uncertified-blocks.md): `download` dropped the shipped blocks after the last certificate
- [download-slows-replay](bugs/storage/download-slows-replay.md): A snapshot download slowed a replay that would have ended sooner
- [download-took-a-dead-branch](bugs/storage/download-took-a-dead-branch.md): `download` took the branch of a rehearsal or a rollback
- [failed-open-discarded-index](bugs/storage/failed-open-discarded-index.md): A failed open discarded an intact index
- [failed-read-destroyed-blocks](bugs/storage/failed-read-destroyed-blocks.md): Transient read errors during a start destroyed final blocks
- [failed-sync-in-header-store](bugs/storage/failed-sync-in-header-store.md): Headers of a failed sync were reported as durable
- [failed-write-zeroed-attested-block](bugs/storage/failed-write-zeroed-attested-block.md): A holder overwrote a new block with zeros, and attested it
- [foreign-snapshots](bugs/storage/foreign-snapshots.md): Snapshots of another chain displaced a producer's own
- [full-disk-at-index-open](bugs/storage/full-disk-at-index-open.md): A full disk ended a node while its outcome index opened
- [full-disk-cancels-stop](bugs/storage/full-disk-cancels-stop.md): A full disk during the drain cancelled SIGTERM
- [full-disk-while-handovers-open](bugs/storage/full-disk-while-handovers-open.md): A full disk ended a node while it opened its hand-overs
- [full-producer-never-prunes](bugs/storage/full-producer-never-prunes.md): A producer with a full disk never pruned
- [full-store-volume](bugs/storage/full-store-volume.md): A full volume of a store, or a lack of inodes, ended the producer
- [handovers-not-scrubbed](bugs/storage/handovers-not-scrubbed.md): A deleted or corrupt file of hand-overs went unnoticed
- [header-repair-order](bugs/storage/header-repair-order.md): Lost headers delayed the repair of intact ones
- [honest-snapshot-source-banned](bugs/storage/honest-snapshot-source-banned.md): An honest source of a large snapshot was banned
- [ids-did-not-count-towards-snapshots](bugs/storage/ids-did-not-count-towards-snapshots.md): Ids did not count towards the next snapshot
- [index-compaction-fills-disk](bugs/storage/index-compaction-fills-disk.md): The weekly compaction of a pruned index could fill the disk
- [index-ingestion-read-error](bugs/storage/index-ingestion-read-error.md): A failed read during ingestion listed payments twice
- [index-log-write-abort](bugs/storage/index-log-write-abort.md): A failed write to RocksDB's text log aborted the producer
- [index-table-boundary-error](bugs/storage/index-table-boundary-error.md): A flipped bit in an index table hid credits
- [index-warning-not-json](bugs/storage/index-warning-not-json.md): Warnings of the storage were not JSON records
- [invalid-registry-ends-producer](bugs/storage/invalid-registry-ends-producer.md): An invalid token registry later ended a running producer
- [job-outlives-failed-start](bugs/storage/job-outlives-failed-start.md): A failed start crashed a producer that had pruned
- [large-id-download-discarded](bugs/storage/large-id-download-discarded.md): An erased producer discarded downloads of many ids
- [lost-block-drops-later-receipts](bugs/storage/lost-block-drops-later-receipts.md): One lost block dropped the receipts of later blocks
- [lost-certificates-stall-restoration](bugs/storage/lost-certificates-stall-restoration.md): A lost certificate segment stalls the restoration of history
- [lost-derived-files](bugs/storage/lost-derived-files.md): A deleted `index/` or `snapshots/` ended a running producer
- [lost-header-above-snapshot](bugs/storage/lost-header-above-snapshot.md): A corrupt header at or above the newest snapshot halted a restored cluster
- [lost-header-blocks-catch-up](bugs/storage/lost-header-blocks-catch-up.md): One header that no node had blocked every catch-up
- [lost-headers-stop-statements](bugs/storage/lost-headers-stop-statements.md): Lost headers stopped all later statements
- [lost-start-id](bugs/storage/lost-start-id.md): A lost start id voided intact voting records
- [misled-holder-unready](bugs/storage/misled-holder-unready.md): A lying leader kept one holder unready
- [object-request-timeouts](bugs/storage/object-request-timeouts.md): Requests to object stores had a fixed timeout, and were neither repeated nor cancelled
- [offloaded-blocks-counted-as-copies](bugs/storage/offloaded-blocks-counted-as-copies.md): Holders counted offloaded blocks as their own copies
- [offloaded-height-removed-too-early](bugs/storage/offloaded-height-removed-too-early.md): One start without `object_stores_file` left the offloaded blocks unavailable
- [old-producer-on-upgraded-data](bugs/storage/old-producer-on-upgraded-data.md): A producer of 0.1.0 opened an upgraded directory
- [power-loss-tore-old-header](bugs/storage/power-loss-tore-old-header.md): A power loss destroyed an old, durable header
- [protocol-thread-read-id-pages](bugs/storage/protocol-thread-read-id-pages.md): The protocol thread read pages of ids
- [pruned-index-never-skips](bugs/storage/pruned-index-never-skips.md): Pruning producers stayed unready after the archives lost blocks
- [pruned-producer-without-snapshot](bugs/storage/pruned-producer-without-snapshot.md): A pruning producer with a corrupt snapshot stayed out of service
- [pruning-onto-index-gap](bugs/storage/pruning-onto-index-gap.md): Producers pruned receipts that no archive could serve
- [pruning-stops-after-skip](bugs/storage/pruning-stops-after-skip.md): Producers stop pruning after archives skipped reproducible results (open)
- [random-keys-copy-their-bucket](bugs/storage/random-keys-copy-their-bucket.md): Each random key copied and hashed its whole bucket
- [ready-with-stalled-index](bugs/storage/ready-with-stalled-index.md): A producer with a stalled index was ready
- [ready-with-unread-corruption](bugs/storage/ready-with-unread-corruption.md): Readiness ignored corruption that nobody had read
- [refused-snapshot-blocked-downloads](bugs/storage/refused-snapshot-blocked-downloads.md): A store that refused its snapshots was `healthy`, and no `download` worked
- [replaced-disk-receipt-size](bugs/storage/replaced-disk-receipt-size.md): Receipts grow after a disk replacement
- [replaced-segment-files](bugs/storage/replaced-segment-files.md): A holder attested into a replaced block file
- [replay-needs-certificates](bugs/storage/replay-needs-certificates.md): Lost certificates halted or delayed a replay
- [replica-disconnected-after-lost-header](bugs/storage/replica-disconnected-after-lost-header.md): Holders disconnected a replica that had lost a header
- [replica-keeps-lost-handovers](bugs/storage/replica-keeps-lost-handovers.md): A replica kept a lost change of the holders once both chains had ended that epoch
- [replica-stopped-inside-lost-headers](bugs/storage/replica-stopped-inside-lost-headers.md): A replica that stopped inside a range of lost headers never catches up
- [replica-stops-at-lost-header](bugs/storage/replica-stops-at-lost-header.md): No new replica passed a header that no node has
- [sharding-stalled-by-honest-failures](bugs/storage/sharding-stalled-by-honest-failures.md): Honest holders kept a sharded holder from deleting its surplus blocks
- [sharding-with-offloaded-blocks](bugs/storage/sharding-with-offloaded-blocks.md): A sharding cluster that was restored with `--skip-old-blocks` served no old receipt
- [signer-constant-time](bugs/storage/signer-constant-time.md): The bulk signer had no constant-time check
- [silent-wait-for-snapshot](bugs/storage/silent-wait-for-snapshot.md): A holder that waited for its snapshot did not say so
- [skipped-snapshots-stop-payments](bugs/storage/skipped-snapshots-stop-payments.md): Skipped snapshots stopped payments with ids, while `diagnose` said `healthy`
- [slow-download-abandoned](bugs/storage/slow-download-abandoned.md): A snapshot download that progressed was abandoned
- [slow-link-never-caught-up](bugs/storage/slow-link-never-caught-up.md): A producer on a slow link never caught up
- [slow-snapshots-unbounded-ids](bugs/storage/slow-snapshots-unbounded-ids.md): Nothing bounded the ids behind a slow snapshot
- [snapshot-deleted-after-read-error](bugs/storage/snapshot-deleted-after-read-error.md): An intact snapshot was deleted after a failed read
- [snapshot-height-after-restart](bugs/storage/snapshot-height-after-restart.md): `snapshot_height` was 0 after a restart
- [snapshot-large-account](bugs/storage/snapshot-large-account.md): One wallet with scattered nonces broke snapshot sync
- [snapshot-quarantine](bugs/storage/snapshot-quarantine.md): A corrupt snapshot was deleted before it had a replacement
- [snapshot-read-not-retried](bugs/storage/snapshot-read-not-retried.md): A transient read error in the only snapshot halted the chain
- [stale-certificate-copy](bugs/storage/stale-certificate-copy.md): A stale certificate copy let a recovery lock less than a receipt
- [stale-offloaded-height](bugs/storage/stale-offloaded-height.md): A stale `offloaded-height` made a backup without 1,024 blocks `complete`
- [start-id-copy-ignored](bugs/storage/start-id-copy-ignored.md): A superseded directory was loaded although the home directory showed a later start
- [start-truncates-handovers](bugs/storage/start-truncates-handovers.md): A start truncates `handovers` at a corrupt record
- [state-files-trusted-after-checksum](bugs/storage/state-files-trusted-after-checksum.md): Three state files were trusted once their checksum matched
- [stored-blocks-counted-as-free](bugs/storage/stored-blocks-counted-as-free.md): A restarted holder replayed for minutes beside newer snapshots
- [superseded-data-directory](bugs/storage/superseded-data-directory.md): A return to superseded data directories forked the chain
- [transient-full-disk](bugs/storage/transient-full-disk.md): A disk that was full for milliseconds ended the producer
- [transient-read-erased-handovers](bugs/storage/transient-read-erased-handovers.md): Two transient read errors erased an intact `handovers` file
- [transient-start-id-read](bugs/storage/transient-start-id-read.md): One failed read of a start id file discarded an intact voting record
- [uncertified-blocks-replaced](bugs/storage/uncertified-blocks-replaced.md): Open: a recovery can replace a final block whose data a holder has
- [unfinished-snapshot-keeps-disk-full](bugs/storage/unfinished-snapshot-keeps-disk-full.md): A holder's own unfinished snapshot kept its disk full
- [unreadable-handover-sector](bugs/storage/unreadable-handover-sector.md): An unreadable sector in `handovers` ends the node at every start (open)
- [unreadable-header-files-stop-start](bugs/storage/unreadable-header-files-stop-start.md): Two or three unreadable pages of the header store stopped every start
- [unreadable-holder-counted-as-copy](bugs/storage/unreadable-holder-counted-as-copy.md): A holder that could not read any block stayed ready
- [unreadable-identity-sector](bugs/storage/unreadable-identity-sector.md): An unreadable sector in `identity` or `final-certificate` ended every start
- [unreadable-sector-crash-loop](bugs/storage/unreadable-sector-crash-loop.md): Open: an unreadable sector outside the blocks ends the producer after every start
- [unreadable-small-files](bugs/storage/unreadable-small-files.md): An unreadable sector in a start id file or `final-certificate` ended every start
- [unreadable-snapshot-not-replaced](bugs/storage/unreadable-snapshot-not-replaced.md): A running holder never replaced its unreadable snapshot
- [unrestorable-store-was-healthy](bugs/storage/unrestorable-store-was-healthy.md): A store from which no restore worked was `healthy`
- [waiting-holder-retained-blocks](bugs/storage/waiting-holder-retained-blocks.md): A pruning holder that waited for space kept ever more blocks in memory

## bugs/testing

- [admission-test-had-one-producer](bugs/testing/admission-test-had-one-producer.md): The test of a waiting node's admission had one producer
- [backup-test-signal-race](bugs/testing/backup-test-signal-race.md): A backup test raced with the backup
- [benchmark-ok-with-missed-targets](bugs/testing/benchmark-ok-with-missed-targets.md): The failure benchmark said `ok` when it missed a target
- [checker-excused-refusals-before-a-generation](bugs/testing/checker-excused-refusals-before-a-generation.md): The history checker mishandled lost governance changes of format 1
- [checker-missed-detached-disks](bugs/testing/checker-missed-detached-disks.md): The simulator's checker could not read the blocks of detached disks
- [checker-replayed-branches-under-old-rules](bugs/testing/checker-replayed-branches-under-old-rules.md): The checker replayed the branch before a restore under the old rules
- [compaction-test-counts-obsolete-files](bugs/testing/compaction-test-counts-obsolete-files.md): A fault test of the index could wait for ever
- [deep-search-without-order-tips](bugs/testing/deep-search-without-order-tips.md): A deep model search failed, because it checked progress without order tips
- [first-fetch-hangs-test](bugs/testing/first-fetch-hangs-test.md): A test of the explorer hung during a restart
- [masked-mutations](bugs/testing/masked-mutations.md): Three safety rules had no test that failed without them
- [merged-report-finality-gap](bugs/testing/merged-report-finality-gap.md): A merged report understated the finality gap
- [private-forks-quadratic-scan](bugs/testing/private-forks-quadratic-scan.md): The search for the available height was quadratic in a tail without custody
- [replica-answers-ahead-of-checker](bugs/testing/replica-answers-ahead-of-checker.md): A replica answered at a height that the simulator's checker had not read
- [simulator-exemptions-removed](bugs/testing/simulator-exemptions-removed.md): Exemptions in the simulator hid bugs
- [small-tail-limit-between-sites](bugs/testing/small-tail-limit-between-sites.md): A seed's backlog took over 60 s to drain under a tail limit of 100
- [sort-key-reads-the-clock](bugs/testing/sort-key-reads-the-clock.md): A sort key that read the clock crashed the leader
- [standby-test-races-the-reports](bugs/testing/standby-test-races-the-reports.md): The test of a standby with an invalid registry failed on a busy machine
- [stopped-test-cluster-loses-ports](bugs/testing/stopped-test-cluster-loses-ports.md): A test's stopped cluster could lose its ports
- [twin-inherits-skipped-headers](bugs/testing/twin-inherits-skipped-headers.md): The simulator's checker blamed a twin for headers that its original had skipped
- [upgrade-check-failed-once](bugs/testing/upgrade-check-failed-once.md): The upgrade check from 0.1.0 failed once

## bugs/time

- [buffered-heartbeats-misdate-blocks](bugs/time/buffered-heartbeats-misdate-blocks.md): Heartbeats that were buffered during a pause counted as current clocks
- [clock-excursion-changes-closed-periods](bugs/time/clock-excursion-changes-closed-periods.md): Most clocks jumped ahead and returned, which changed closed periods
- [corrected-clocks-wrong-bounds](bugs/time/corrected-clocks-wrong-bounds.md): Bounds excluded the true time after clocks were set back
- [forged-timestamps-after-faults](bugs/time/forged-timestamps-after-faults.md): A lying leader misdated blocks after a restart or failed views
- [future-statement-is-final](bugs/time/future-statement-is-final.md): A statement that begins in the future was called final
- [genesis-clock-redates-blocks](bugs/time/genesis-clock-redates-blocks.md): A genesis from a fast clock redated blocks
- [intact-index-prevented-timestamp-fetch](bugs/time/intact-index-prevented-timestamp-fetch.md): A holder with an intact index never fetched lost timestamps
- [lost-blocks-stop-dates](bugs/time/lost-blocks-stop-dates.md): Lost blocks stopped all later statements
- [lost-headers-misdate-blocks](bugs/time/lost-headers-misdate-blocks.md): An archive with lost headers misdated later blocks
- [one-clock-stops-statements](bugs/time/one-clock-stops-statements.md): One holder's wrong clock stopped statements and wallet streams
- [outage-redates-corrected-blocks](bugs/time/outage-redates-corrected-blocks.md): An outage redated blocks that corrected clocks stamped
- [producer-kept-incomplete-timestamps](bugs/time/producer-kept-incomplete-timestamps.md): A producer kept timestamps that omitted lost headers
- [pruning-changed-closed-periods](bugs/time/pruning-changed-closed-periods.md): Pruning changed a closed period
- [repaired-headers-ignored-in-dates](bugs/time/repaired-headers-ignored-in-dates.md): Archives ignore repaired headers in their dates
- [replaced-producer-dated-unlike-an-archive](bugs/time/replaced-producer-dated-unlike-an-archive.md): A replaced pruning producer dated blocks unlike an archive
- [slow-clocks-lost-bounds](bugs/time/slow-clocks-lost-bounds.md): Clocks that were behind gave wrong times that counted as exact
- [statement-leap-seconds](bugs/time/statement-leap-seconds.md): Leap seconds in `TZ` shifted a statement's times
- [survey-blocked-by-fast-clock](bugs/time/survey-blocked-by-fast-clock.md): One draft from a fast clock blocked all later drafts
- [unreadable-timestamp-files](bugs/time/unreadable-timestamp-files.md): An unreadable timestamp file ended the producer
- [upgrade-after-corrected-clock-jump](bugs/time/upgrade-after-corrected-clock-jump.md): An upgrade from 0.2.0 halted if a forward clock jump was corrected
- [upgrade-with-clocks-set-back](bugs/time/upgrade-with-clocks-set-back.md): An upgrade halted on a locked block if the clocks were set back
