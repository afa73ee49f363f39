# Journal

One entry for each key design decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code
when it was written, and a note under its title points to what has changed since. The [manual](../README.md#documentation) describes the
present.

To add an entry, add only its file, with a `#` title in the first line. `make journal-index` adds it to this index.

## Consensus

- [consensus](consensus.md): Two vote rounds, a stable leader, and how a restarted validator rejoins
- [overlap](overlap.md): Running the first vote round while the block is proven
- [model-checking](model-checking.md): Keeping the search exhaustive, and the two faults that it found
- [repaired-handover-reported-corrupt](repaired-handover-reported-corrupt.md): A repaired hand-over made every later backup incomplete
- [restart-claimed-unprovable-blocks](restart-claimed-unprovable-blocks.md): A restart of one holder made all others unready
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
- [job-flood-prolongs-stalling-leader](job-flood-prolongs-stalling-leader.md): A flood of jobs kept a leader that omits leases for over a minute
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
- [refusal-confirmed-by-receipt](refusal-confirmed-by-receipt.md): One refusal made a paid transfer `rejected`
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
- [changed-tests-review](changed-tests-review.md): A review of the tests that changed after version 0.2.0
- [final-changed-tests-review](final-changed-tests-review.md): A review of the tests that changed after `b314fc2`

## Measurements

- [baseline](baseline.md): Commit `fee5176`, against which later versions are measured
- [reference-deployment](reference-deployment.md): The first runs with 4,000 validators
- [full-size-runs](full-size-runs.md): The overlapped protocol at full size, and its misses
- [cost-of-correctness-fixes](cost-of-correctness-fixes.md): Version 0.2.1 against 0.2.0 on one machine
- [one-machine](one-machine.md): Throughput on 32 cores, and other ledgers
- [finality-gap](finality-gap.md): A gap that `bench` under-reported, and the corrected figures
- [earlier-measurements](earlier-measurements.md): Figures that the manual no longer has

## Bugs

One entry for each bug: who found it, how it showed, its cause, its fix or why it is still open, and its test.

### Nodes and commands

- [accounts-query-delays-payments](accounts-query-delays-payments.md): Account queries delayed all payments
- [added-holders-lost-release-quorum](added-holders-lost-release-quorum.md): Adding dead holders stopped all receipts for good
- [admission-backlog-exceeds-targets](admission-backlog-exceeds-targets.md): The backlog under overload exceeds its targets
- [advice-after-restart-without-holders](advice-after-restart-without-holders.md): Wrong advice after a restart of all nodes
- [amendment-ignored-later-batches-of-predecessor](amendment-ignored-later-batches-of-predecessor.md): An amendment paid an invoice that its predecessor had paid since
- [archive-removed-before-first-pruning](archive-removed-before-first-pruning.md): An archive could leave while the producers pruned for the first time
- [archive-reported-running-provers](archive-reported-running-provers.md): An archive reported running provers as down
- [atomic-batch-refused](atomic-batch-refused.md): A batch within the documented limits got 413
- [audit-refuses-older-validators](audit-refuses-older-validators.md): `audit` refused a running cluster of 0.2.0
- [backfill-snapshot-removed](backfill-snapshot-removed.md): A new snapshot made reproducible receipts unavailable
- [backfilled-index-not-flushed](backfilled-index-not-flushed.md): A restart of all holders loses backfilled outcomes above a lost block
- [backup-across-handover-fork](backup-across-handover-fork.md): A backup that spanned a hand-over hid its final blocks from a recovery
- [backup-after-block-repair](backup-after-block-repair.md): No backup was complete after a block had been repaired
- [backup-after-interrupted-restore](backup-after-interrupted-restore.md): After an interrupted restore, later backups could not be restored
- [backup-check-link-cycles](backup-check-link-cycles.md): The backup's output check hung on link cycles, and missed a link
- [backup-hid-corruption](backup-hid-corruption.md): A backup omitted corrupt files from its report
- [backup-hid-missing-blocks](backup-hid-missing-blocks.md): A backup that lacked most blocks reported none missing
- [backup-incomplete-during-handover](backup-incomplete-during-handover.md): A healthy holder's backup was incomplete if an epoch ended during it
- [backup-inside-linked-store](backup-inside-linked-store.md): A backup could be written into a linked store
- [backup-of-emptied-directory](backup-of-emptied-directory.md): A backup succeeded although its source was emptied meanwhile
- [backup-of-unreadable-pruned-height](backup-of-unreadable-pruned-height.md): An unreadable `pruned-height` failed a whole backup
- [backup-test-signal-race](backup-test-signal-race.md): A backup test raced with the backup
- [backup-unrepaired-damage](backup-unrepaired-damage.md): Damage failed a backup, or kept it incomplete for good
- [balance-files-misread](balance-files-misread.md): Balance and genesis account files were misread
- [batch-loses-row-results](batch-loses-row-results.md): An executed batch could get no row results
- [benchmark-ok-with-missed-targets](benchmark-ok-with-missed-targets.md): The failure benchmark said `ok` when it missed a target
- [buffered-heartbeats-misdate-blocks](buffered-heartbeats-misdate-blocks.md): Heartbeats that were buffered during a pause counted as current clocks
- [bulk-status-rests-on-one-claim](bulk-status-rests-on-one-claim.md): One producer could hide a receipt from `fetch_statuses`
- [certificate-repair-tore-header](certificate-repair-tore-header.md): A power loss during the repair of a certificate destroyed an intact header
- [change-starved-under-overload](change-starved-under-overload.md): A membership change starved under overload
- [check-accepted-invalid-configuration](check-accepted-invalid-configuration.md): `--check` accepted configurations that cannot start
- [check-accepts-unusable-paths](check-accepts-unusable-paths.md): `--check` accepted paths with which the node exits
- [check-refused-installed-validator](check-refused-installed-validator.md): `--check` refused a validator that 0.2.0 had installed
- [client-with-many-wallets](client-with-many-wallets.md): One client's overload refused another's single transfers
- [clock-excursion-changes-closed-periods](clock-excursion-changes-closed-periods.md): Most clocks jumped ahead and returned, which changed closed periods
- [closed-standard-streams](closed-standard-streams.md): A closed standard stream released the directory lock
- [cluster-addresses-pinned](cluster-addresses-pinned.md): `--cluster` pinned each holder's index to an outdated address
- [command-repeats-brokered-deal](command-repeats-brokered-deal.md): `transfer --legs` repeated a deal that a broker had applied
- [compaction-test-counts-obsolete-files](compaction-test-counts-obsolete-files.md): A fault test of the index could wait for ever
- [compiler-hardening](compiler-hardening.md): The programs had no stack protector
- [complete-backup-of-unknown-role](complete-backup-of-unknown-role.md): A holder's backup with only headers was complete
- [complete-backup-of-unmounted-volumes](complete-backup-of-unmounted-volumes.md): A backup of empty mount points was complete
- [complete-backup-without-certificates](complete-backup-without-certificates.md): A backup without certificates or a needed snapshot was complete
- [complete-backup-without-history](complete-backup-without-history.md): A backup without any block was complete
- [constant-delay-taken-for-queue](constant-delay-taken-for-queue.md): A constant delay was taken for a queue
- [corrected-clocks-wrong-bounds](corrected-clocks-wrong-bounds.md): Bounds excluded the true time after clocks were set back
- [corrupt-handover-ended-node](corrupt-handover-ended-node.md): A corrupt hand-over could end a node
- [corrupt-handover-served-as-empty](corrupt-handover-served-as-empty.md): A corrupt hand-over was served as an empty list
- [corrupt-reads-repaired-forever](corrupt-reads-repaired-forever.md): A holder whose block reads were all corrupt stayed ready
- [cosigner-cannot-check-first-nonce](cosigner-cannot-check-first-nonce.md): The advice for a cosigner's second signature needed the sender's token
- [cosigner-statement-omits-failures](cosigner-statement-omits-failures.md): A cosigner's statement omitted two failures
- [country-before-currency-name](country-before-currency-name.md): "SA Rand" was paid in dollars, and "whole dollars" was refused
- [cut-off-producer-masks-stake-alert](cut-off-producer-masks-stake-alert.md): A cut-off producer masked the alert for low stake
- [damaged-header-recovery-fork](damaged-header-recovery-fork.md): One damaged header on the surviving disk made a recovery fork
- [data-directory-of-another-chain](data-directory-of-another-chain.md): A prover of another chain made a directory unstartable
- [data-directory-of-another-role](data-directory-of-another-role.md): A producer deleted its blocks after a validator had run on its directory
- [dead-holder-not-replaceable](dead-holder-not-replaceable.md): A dead holder of the default four could not be replaced
- [deal-below-lost-block](deal-below-lost-block.md): The search for a deal omitted the blocks below a lost one
- [deal-between-lost-blocks](deal-between-lost-blocks.md): The search for a deal omitted the blocks between two lost ones
- [deal-drafted-twice](deal-drafted-twice.md): A deal that was drafted again executed twice
- [deal-hidden-by-one-producer](deal-hidden-by-one-producer.md): One producer could hide a deal of an earlier version
- [deal-identity](deal-identity.md): One sequence of nonces for each deal
- [deal-repeated-by-default-sender](deal-repeated-by-default-sender.md): A default draft repeated a deal of another sender
- [deal-repeats-pending-deal](deal-repeats-pending-deal.md): A draft repeated a pending deal that left a party's balance unchanged
- [deal-rows-reordered](deal-rows-reordered.md): A deal executed twice if its rows were reordered
- [deal-search-late-archives](deal-search-late-archives.md): The search for a deal did not wait for archives
- [deep-search-without-order-tips](deep-search-without-order-tips.md): A deep model search failed, because it checked progress without order tips
- [default-cluster-copies](default-cluster-copies.md): The default cluster had two copies if one holder lies
- [derived-files-not-scrubbed](derived-files-not-scrubbed.md): A corrupt derived file made every backup incomplete
- [development-cluster-kept-weak-custody](development-cluster-kept-weak-custody.md): A development cluster kept three signers as it grew
- [diagnosis-misses-lost-final-blocks](diagnosis-misses-lost-final-blocks.md): `diagnose` missed the loss of the newest final blocks
- [disk-alert-misses-volume](disk-alert-misses-volume.md): `DiskLow` missed a volume that was over 90% full
- [document-contradictions](document-contradictions.md): Contradictions between the documents, and limits of the promises
- [draft-expires-early](draft-expires-early.md): A draft expires before `--valid-for` (partly open)
- [draft-repeats-deal-after-failure](draft-repeats-deal-after-failure.md): A deal executes twice after a failed draft
- [draft-repeats-direct-redemption](draft-repeats-direct-redemption.md): A draft repeats the same issuer's direct redemption
- [drafts-share-a-nonce](drafts-share-a-nonce.md): Two drafts with one nonce both reported `applied`
- [dual-stack-listener](dual-stack-listener.md): A dual-stack listener refused a local proxy
- [earlier-rules-version](earlier-rules-version.md): A faulty leader could order blocks under the rules of version 1
- [empty-option-value-pays](empty-option-value-pays.md): An empty option value paid
- [empty-poll-charged-as-page](empty-poll-charged-as-page.md): An idle stream took its token's whole query quota
- [empty-stream-page](empty-stream-page.md): The stream returned an empty page before its end
- [endorsers-that-cannot-acknowledge](endorsers-that-cannot-acknowledge.md): Two stalled holder disks and three restarts halted the chain
- [expired-authority-blamed-nodes](expired-authority-blamed-nodes.md): `diagnose` reported valid certificates as expired
- [expired-certificate-stops-diagnosis](expired-certificate-stops-diagnosis.md): One expired certificate prevented any diagnosis over HTTPS
- [explorer-failed-issuance](explorer-failed-issuance.md): A failed issuance hid the outcomes of its block
- [explorer-filter-misses](explorer-filter-misses.md): The filter reported false misses
- [explorer-filter-under-quota](explorer-filter-under-quota.md): The explorer's filter never finished under a quota
- [explorer-frozen-blocks](explorer-frozen-blocks.md): The latest blocks froze under the pointer
- [explorer-leg-currency](explorer-leg-currency.md): The explorer showed a failed leg in the wrong currency
- [explorer-old-balance](explorer-old-balance.md): The explorer kept an old balance
- [explorer-pruned-statement](explorer-pruned-statement.md): A pruning producer showed no statement
- [explorer-scroll-and-restart](explorer-scroll-and-restart.md): The explorer misled on phones and after a restart
- [export-balances-stale](export-balances-stale.md): `export balances` omitted a payment that had a receipt
- [export-repeats-downloads](export-repeats-downloads.md): `export balances` downloaded each block from every producer
- [failed-draft-loses-outcome](failed-draft-loses-outcome.md): A failed draft is reported as a duplicate
- [failed-open-discarded-index](failed-open-discarded-index.md): A failed open discarded an intact index
- [failed-read-destroyed-blocks](failed-read-destroyed-blocks.md): Transient read errors during a start destroyed final blocks
- [failed-write-zeroed-attested-block](failed-write-zeroed-attested-block.md): A holder overwrote a new block with zeros, and attested it
- [failover-misses-targets](failover-misses-targets.md): Two faulty leaders, or a withholding domain, miss the failover targets
- [false-key-rotation](false-key-rotation.md): One producer faked a key rotation
- [fatal-error-with-unread-log](fatal-error-with-unread-log.md): A failed node did not exit while nobody read its standard error
- [faulty-leader-reuses-attestations](faulty-leader-reuses-attestations.md): Can a faulty leader reuse the attestations of erased holders?
- [final-failure-runs](final-failure-runs.md): The three failures at full size, with version 0.2.1
- [final-recorded-histories](final-recorded-histories.md): Recorded histories after the last protocol change
- [first-fetch-hangs-test](first-fetch-hangs-test.md): A test of the explorer hung during a restart
- [flood-evicts-authenticated-clients](flood-evicts-authenticated-clients.md): Connections without a token evicted clients that had one
- [foreign-currency-paid](foreign-currency-paid.md): A file in another currency was paid in the sender's
- [foreign-snapshots](foreign-snapshots.md): Snapshots of another chain displaced a producer's own
- [forged-timestamps-after-faults](forged-timestamps-after-faults.md): A lying leader misdated blocks after a restart or failed views
- [fork-limit-reset-by-views](fork-limit-reset-by-views.md): Each view renewed a leader's allowance of abandoned forks
- [frozen-recipient-is-visible](frozen-recipient-is-visible.md): A payer can learn that a recipient is frozen
- [full-disk-at-index-open](full-disk-at-index-open.md): A full disk ended a node while its outcome index opened
- [full-disk-cancels-stop](full-disk-cancels-stop.md): A full disk during the drain cancelled SIGTERM
- [full-disk-discards-signal](full-disk-discards-signal.md): A full disk just before SIGTERM discarded the signal
- [full-disk-while-handovers-open](full-disk-while-handovers-open.md): A full disk ended a node while it opened its hand-overs
- [full-store-volume](full-store-volume.md): A full volume of a store, or a lack of inodes, ended the producer
- [future-statement-is-final](future-statement-is-final.md): A statement that begins in the future was called final
- [genesis-clock-redates-blocks](genesis-clock-redates-blocks.md): A genesis from a fast clock redated blocks
- [genesis-split-balance-with-unit](genesis-split-balance-with-unit.md): A genesis balance of `2,500 USD` was read as 2
- [halt-moves-validators](halt-moves-validators.md): A long halt moved the validators to the producers
- [halted-survivor-recovery-fork](halted-survivor-recovery-fork.md): A survivor with a full disk counted as empty in a recovery
- [handover-only-on-removed-members](handover-only-on-removed-members.md): The chain halted if only removed members had the hand-over
- [handovers-not-scrubbed](handovers-not-scrubbed.md): A deleted or corrupt file of hand-overs went unnoticed
- [header-repair-order](header-repair-order.md): Lost headers delayed the repair of intact ones
- [healthy-after-holder-replacement](healthy-after-holder-replacement.md): `diagnose` said `healthy` after a holder's replacement, although blocks were lost
- [healthy-after-loss-of-stake](healthy-after-loss-of-stake.md): `diagnose` said `healthy` after a loss of stake
- [healthy-with-unready-holder](healthy-with-unready-holder.md): `diagnose` said `healthy` with an unready holder
- [hidden-copies-block-removal](hidden-copies-block-removal.md): No bug: a holder that hides its copies blocks a removal
- [holder-lock-on-corrupt-block](holder-lock-on-corrupt-block.md): Holders stayed locked on a corrupt block through every recovery
- [holder-lock-on-lost-block](holder-lock-on-lost-block.md): Holders stayed locked on a lost block through every recovery
- [honest-snapshot-source-banned](honest-snapshot-source-banned.md): An honest source of a large snapshot was banned
- [http-ambiguous-requests](http-ambiguous-requests.md): The HTTP server accepted requests with two readings
- [http-cancelled-nonce-called-applied](http-cancelled-nonce-called-applied.md): The HTTP API called a cancelled nonce `applied`
- [http-header-limit-bypassed](http-header-limit-bypassed.md): The HTTP header limit was not cumulative
- [http-idle-time-shortens-timeout](http-idle-time-shortens-timeout.md): Idle time counted toward the next HTTP request's timeout
- [index-ingestion-read-error](index-ingestion-read-error.md): A failed read during ingestion listed payments twice
- [index-log-write-abort](index-log-write-abort.md): A failed write to RocksDB's text log aborted the producer
- [index-table-boundary-error](index-table-boundary-error.md): A flipped bit in an index table hid credits
- [index-warning-not-json](index-warning-not-json.md): Warnings of the storage were not JSON records
- [intact-index-prevented-timestamp-fetch](intact-index-prevented-timestamp-fetch.md): A holder with an intact index never fetched lost timestamps
- [interrupted-initialization](interrupted-initialization.md): A failed `--initialize` could not be repeated
- [invalid-registry-ends-producer](invalid-registry-ends-producer.md): An invalid token registry later ended a running producer
- [job-outlives-failed-start](job-outlives-failed-start.md): A failed start crashed a producer that had pruned
- [lagging-holders-with-single-url](lagging-holders-with-single-url.md): With one URL, `diagnose` reported holders as lagging that only awaited the validators
- [lagging-holders-without-quorum](lagging-holders-without-quorum.md): `diagnose` reported holders as lagging that only awaited the validators
- [late-handover-shortens-survey](late-handover-shortens-survey.md): A late hand-over left the survey of its epoch no time
- [late-validator-halt](late-validator-halt.md): A validator that starts late cannot restore a quorum (open)
- [locked-removal-halt](locked-removal-halt.md): A power loss during the removal of a holder halted the chain
- [locked-removal-with-survivor](locked-removal-with-survivor.md): A locked removal halted the chain if one holder had not restarted
- [long-batch-interval](long-batch-interval.md): A long `batch_interval_ms` stopped payments
- [long-idle-interval](long-idle-interval.md): A long idle interval looked like a stall
- [long-poll-exhausts-quota](long-poll-exhausts-quota.md): One long poll blocked all reads of its token
- [long-poll-outlives-token](long-poll-outlives-token.md): A long poll outlived its revoked token
- [long-stalls](long-stalls.md): Stalls of a minute from raised timeouts
- [lost-block-drops-later-receipts](lost-block-drops-later-receipts.md): One lost block dropped the receipts of later blocks
- [lost-blocks-stop-dates](lost-blocks-stop-dates.md): Lost blocks stopped all later statements
- [lost-certificates-stall-restoration](lost-certificates-stall-restoration.md): A lost certificate segment stalls the restoration of history
- [lost-derived-files](lost-derived-files.md): A deleted `index/` or `snapshots/` ended a running producer
- [lost-header-above-snapshot](lost-header-above-snapshot.md): A corrupt header at or above the newest snapshot halted a restored cluster
- [lost-header-answered-500](lost-header-answered-500.md): `getBlock` answered 500 for a lost header
- [lost-header-blocks-catch-up](lost-header-blocks-catch-up.md): One header that no node had blocked every catch-up
- [lost-header-lifts-removal-guard](lost-header-lifts-removal-guard.md): A damaged header allowed the removal of the only holder of final blocks
- [lost-headers-misdate-blocks](lost-headers-misdate-blocks.md): An archive with lost headers misdated later blocks
- [lost-headers-stop-statements](lost-headers-stop-statements.md): Lost headers stopped all later statements
- [lost-start-id](lost-start-id.md): A lost start id voided intact voting records
- [lying-validator-locks-order-tip](lying-validator-locks-order-tip.md): Open: one lying validator makes a recovery lock blocks that cannot be finalized
- [masked-mutations](masked-mutations.md): Three safety rules had no test that failed without them
- [member-exceeds-budgets](member-exceeds-budgets.md): One producer exceeds the limits on forks and nonces
- [member-occupies-protocol-thread](member-occupies-protocol-thread.md): One member's backlog delayed all other members
- [merged-report-finality-gap](merged-report-finality-gap.md): A merged report understated the finality gap
- [misled-holder-unready](misled-holder-unready.md): A lying leader kept one holder unready
- [missing-votes-lift-removal-guard](missing-votes-lift-removal-guard.md): Views without validators' votes lifted the removal guard
- [more-spellings-of-units-and-senders](more-spellings-of-units-and-senders.md): Split amounts, units and senders in further spellings were paid
- [moved-holder-could-not-start](moved-holder-could-not-start.md): A moved holder could not start with an empty disk
- [new-transfer-adopts-another](new-transfer-adopts-another.md): A new transfer reported `applied` and paid nothing
- [new-voting-record-fork](new-voting-record-fork.md): A newly created voting record forked the chain
- [node-output-overwrites-genesis](node-output-overwrites-genesis.md): A node output could overwrite a foreign genesis or a store
- [node-output-overwrites-key](node-output-overwrites-key.md): `start_id_file` or `log_file` could destroy the node's key
- [nonce-of-another-sender](nonce-of-another-sender.md): A repeated nonce applied to another sender
- [nonce-without-reference](nonce-without-reference.md): Two callers got `applied` for one payment
- [note-between-line-breaks-refused](note-between-line-breaks-refused.md): A quoted note between two line breaks was refused
- [old-producer-on-upgraded-data](old-producer-on-upgraded-data.md): A producer of 0.1.0 opened an upgraded directory
- [old-rules-after-failed-views](old-rules-after-failed-views.md): A lying leader could choose the rules of 0.1.0 after failed views
- [opening-currency-blocks-stream](opening-currency-blocks-stream.md): One opening with a currency that is not ASCII stopped the outcome stream
- [ordinary-files-refused](ordinary-files-refused.md): Ordinary spreadsheet files were refused
- [outage-before-handover](outage-before-handover.md): A membership change prolonged an outage by up to a minute
- [outage-prolonged-restart](outage-prolonged-restart.md): An outage prolonged the next restart by a minute
- [outage-redates-corrected-blocks](outage-redates-corrected-blocks.md): An outage redated blocks that corrected clocks stamped
- [output-destroys-file](output-destroys-file.md): Outputs destroyed keys, tokens and earlier results
- [output-file-is-standard-output](output-file-is-standard-output.md): An export to a redirected standard output lost its first rows
- [output-path-through-dangling-link](output-path-through-dangling-link.md): `log_file` could name a derived file, and a token registry replaced a dangling link
- [output-replaces-genesis](output-replaces-genesis.md): An output replaced the genesis, and an error was not valid JSON
- [overlapping-cluster-add](overlapping-cluster-add.md): Overlapping additions admitted a dead member
- [overload-collapse](overload-collapse.md): A throttled sender's backlog collapsed an overloaded cluster
- [paid-transfer-refused-as-expired](paid-transfer-refused-as-expired.md): A lagging producer refused a paid transfer as expired
- [paused-provers-replace-leader](paused-provers-replace-leader.md): On a starved machine, paused provers can replace an honest leader
- [payout-leading-and-minor-versions](payout-leading-and-minor-versions.md): Revisions with a leading or minor version were paid again
- [payout-name-separator-beside-cjk-word](payout-name-separator-beside-cjk-word.md): A separator beside a CJK word made a new payout
- [payout-shared-stem-quadratic](payout-shared-stem-quadratic.md): Rows that shared a stem with payments took quadratic time
- [payout-split-amount-before-compound-text](payout-split-amount-before-compound-text.md): Punctuation hid a split amount
- [payout-split-amount-before-remark](payout-split-amount-before-remark.md): Further text hid a split amount with decimals or a unit
- [payout-split-cleared-by-unrelated-row](payout-split-cleared-by-unrelated-row.md): An unrelated note cleared a split amount
- [payout-stem-regressions](payout-stem-regressions.md): Comparing stems paid revisions that had been refused
- [permanent-refusal-of-salting](permanent-refusal-of-salting.md): A permanently refused `salt_accounts` executed later
- [power-loss-tore-old-header](power-loss-tore-old-header.md): A power loss destroyed an old, durable header
- [producer-endpoints-overwritten](producer-endpoints-overwritten.md): `cluster remove` overwrote `producer_endpoints`
- [producer-kept-incomplete-timestamps](producer-kept-incomplete-timestamps.md): A producer kept timestamps that omitted lost headers
- [promoted-archive-ready-too-early](promoted-archive-ready-too-early.md): A producer that became an archive was ready without its pruned blocks
- [prover-ignores-stop-signal](prover-ignores-stop-signal.md): A prover ignored stop signals until its segment was proven
- [prover-partition](prover-partition.md): A prover that only one follower reached got no work
- [pruned-index-never-skips](pruned-index-never-skips.md): Pruning producers stayed unready after the archives lost blocks
- [pruned-producer-without-snapshot](pruned-producer-without-snapshot.md): A pruning producer with a corrupt snapshot stayed out of service
- [pruning-changed-closed-periods](pruning-changed-closed-periods.md): Pruning changed a closed period
- [pruning-onto-index-gap](pruning-onto-index-gap.md): Producers pruned receipts that no archive could serve
- [pruning-stops-after-skip](pruning-stops-after-skip.md): Producers stop pruning after archives skipped reproducible results (open)
- [qualified-currency-paid](qualified-currency-paid.md): "NZ dollar" was paid as US dollars, and "Wei Dong" was refused
- [quota-refuses-own-request](quota-refuses-own-request.md): A request exhausted its own query quota
- [ready-with-stalled-index](ready-with-stalled-index.md): A producer with a stalled index was ready
- [ready-with-unread-corruption](ready-with-unread-corruption.md): Readiness ignored corruption that nobody had read
- [receipt-without-three-copies](receipt-without-three-copies.md): A receipt for a block with one or two copies
- [recovered-lock-without-proof](recovered-lock-without-proof.md): A recovery gave validators a lock without its proof
- [recovery-apply-fails-after-handover](recovery-apply-fails-after-handover.md): `recovery apply` failed although it had resumed the chain
- [recovery-apply-false-success](recovery-apply-false-success.md): Applying an earlier recovery reported success in a new halt
- [recovery-without-witnesses](recovery-without-witnesses.md): A recovery without witnesses can replace unreported final blocks
- [redemption-by-two-issuers](redemption-by-two-issuers.md): A redemption executed once for each issuer (partly open)
- [redemption-draft-needs-history](redemption-draft-needs-history.md): A lost block stopped drafts of redemptions (partly open)
- [redemption-with-scoped-issuer](redemption-with-scoped-issuer.md): An issuer with a scoped token repeated a redemption
- [refusal-revealed-balance](refusal-revealed-balance.md): An overload refusal depended on another account's balance
- [refused-key-could-execute](refused-key-could-execute.md): A permanently refused account key could execute
- [reinstallation-keeps-outdated-start-id](reinstallation-keeps-outdated-start-id.md): A second installation kept an outdated start id
- [removal-beside-newly-stalled-disk](removal-beside-newly-stalled-disk.md): A disk that had just stalled counted as a copy in a removal
- [removal-counted-stalled-disk](removal-counted-stalled-disk.md): A removal counted a stalled disk as a copy of all later blocks
- [removal-guard-counted-unverified-copies](removal-guard-counted-unverified-copies.md): The removal guard counted copies that were not verified
- [removal-guard-lapse](removal-guard-lapse.md): The guard against removing the last copies lapsed
- [removal-reports-no-online-holder](removal-reports-no-online-holder.md): `cluster remove` reports no holder online
- [repaired-headers-ignored-in-dates](repaired-headers-ignored-in-dates.md): Archives ignore repaired headers in their dates
- [repeat-after-key-rotation](repeat-after-key-rotation.md): A repeat failed with `wrong_key` after a rotation
- [repeated-view-after-rollback](repeated-view-after-rollback.md): Rolled-back validators voted twice at one rank
- [replaced-disk-receipt-size](replaced-disk-receipt-size.md): Receipts grow after a disk replacement
- [replaced-producer-dated-unlike-an-archive](replaced-producer-dated-unlike-an-archive.md): A replaced pruning producer dated blocks unlike an archive
- [replaced-producers-unreachable](replaced-producers-unreachable.md): No command found a local cluster whose producers had all been replaced
- [replaced-segment-files](replaced-segment-files.md): A holder attested into a replaced block file
- [replay-needs-certificates](replay-needs-certificates.md): Lost certificates halted or delayed a replay
- [request-flood-stops-finality](request-flood-stops-finality.md): A client without a token stopped finality
- [restart-dropped-stored-tail](restart-dropped-stored-tail.md): A restart of all holders dropped a deep tail
- [restart-hides-stall](restart-hides-stall.md): A restart hid a stall without a release quorum
- [restart-reported-validators-missing](restart-reported-validators-missing.md): Running validators were reported missing after the holders restarted
- [restart-without-endorsement-quorum](restart-without-endorsement-quorum.md): A restart halts the chain while 2 of 7 holders are absent (open)
- [restart-without-usable-snapshots](restart-without-usable-snapshots.md): A restart of all nodes halted the chain if the pruned producers had no usable snapshot
- [restore-across-handover-fork](restore-across-handover-fork.md): A whole-cluster restore forked although a later member had every block
- [restore-of-unreadable-files](restore-of-unreadable-files.md): `restore` reported an incomplete backup as complete
- [restore-refused-store-volumes](restore-refused-store-volumes.md): `restore` refused an empty store on its own volume
- [restore-staging-ended-start](restore-staging-ended-start.md): A node did not start after an interrupted restore into volumes
- [retired-keys-forge-recoveries](retired-keys-forge-recoveries.md): Open: a holder with retired governance keys can restart other holders repeatedly
- [retry-after-upgrade-refused](retry-after-upgrade-refused.md): A transfer of 0.2.0 cannot be repeated with only its nonce (partly open)
- [retry-shared-by-equal-transfers](retry-shared-by-equal-transfers.md): The retries of two equal transfers reported one payment twice
- [retry-with-printed-nonce](retry-with-printed-nonce.md): A retry with the printed nonce paid twice
- [review-accepts-foreign-key](review-accepts-foreign-key.md): `transaction review` counted any key as a wallet's
- [review-missed-halting-changes](review-missed-halting-changes.md): The review did not warn of four changes that halt the chain
- [revision-markers-of-several-tokens](revision-markers-of-several-tokens.md): A corrected file with `rev 2` in its references was paid again
- [rollback-across-handover-fork](rollback-across-handover-fork.md): A rollback across a hand-over forked the chain
- [rolled-back-disk-images](rolled-back-disk-images.md): A rolled-back site forked the chain
- [rolling-upgrade-procedure](rolling-upgrade-procedure.md): The documented upgrade from 0.2.0 failed
- [running-validator-offers-no-lock-proof](running-validator-offers-no-lock-proof.md): A validator that kept running did not offer its lock proof
- [salt-tail-memory](salt-tail-memory.md): The tail took more memory than its limit assumed
- [scoped-cosigner-cannot-draft](scoped-cosigner-cannot-draft.md): A party with a scoped token could not draft its deal
- [scoped-draft-refused](scoped-draft-refused.md): A scoped token could not draft with `--nonce`
- [secret-key-as-other-input](secret-key-as-other-input.md): A secret key was printed, or taken as a public key
- [settings-that-stop-payments](settings-that-stop-payments.md): Accepted settings stopped all payments
- [sharded-backup-lacked-replayed-blocks](sharded-backup-lacked-replayed-blocks.md): A sharding producer's backup lacked the blocks above its snapshot
- [sharding-during-removal](sharding-during-removal.md): Does a lagging holder delete a shard whose other holders are being removed?
- [sharding-stalled-by-honest-failures](sharding-stalled-by-honest-failures.md): Honest holders kept a sharded holder from deleting its surplus blocks
- [signer-constant-time](signer-constant-time.md): The bulk signer had no constant-time check
- [silent-endpoints-recovery-fork](silent-endpoints-recovery-fork.md): Silent endpoints kept a relay from stopping a recovery
- [simulator-exemptions-removed](simulator-exemptions-removed.md): Exemptions in the simulator hid bugs
- [skipped-transfer-refused-after-receipt](skipped-transfer-refused-after-receipt.md): A lagging holder refused a paid transfer that a block had skipped
- [slow-bootstrap-peer](slow-bootstrap-peer.md): A slow bootstrap peer delayed a new holder
- [slow-clocks-lost-bounds](slow-clocks-lost-bounds.md): Clocks that were behind gave wrong times that counted as exact
- [slow-link-fallback](slow-link-fallback.md): A validator with a long round trip never fell back
- [slow-link-never-caught-up](slow-link-never-caught-up.md): A producer on a slow link never caught up
- [slow-syncs-refused-reads](slow-syncs-refused-reads.md): With slow syncs, no read was answered while blocks finalized
- [snapshot-deleted-after-read-error](snapshot-deleted-after-read-error.md): An intact snapshot was deleted after a failed read
- [snapshot-height-after-restart](snapshot-height-after-restart.md): `snapshot_height` was 0 after a restart
- [snapshot-large-account](snapshot-large-account.md): One wallet with scattered nonces broke snapshot sync
- [snapshot-read-not-retried](snapshot-read-not-retried.md): A transient read error in the only snapshot halted the chain
- [softened-fault-tests-reviewed](softened-fault-tests-reviewed.md): Review of softened fault tests
- [split-amounts-and-totals-rows](split-amounts-and-totals-rows.md): Split amounts and totals rows were paid
- [stake-low-after-membership-change](stake-low-after-membership-change.md): `diagnose` reported `stake_low` after each membership change
- [stake-low-names-no-validator](stake-low-names-no-validator.md): `diagnose` reported `stake_low` and named no validator
- [stale-certificate-copy](stale-certificate-copy.md): A stale certificate copy let a recovery lock less than a receipt
- [stale-reads-with-few-liars](stale-reads-with-few-liars.md): Reads were stale with under a third of the holders lying
- [stall-without-release-quorum](stall-without-release-quorum.md): A ledger without receipts was not reported as stalled
- [stalled-disk-lifted-removal-guard](stalled-disk-lifted-removal-guard.md): A stalled disk lifted the removal guard
- [stalled-relays-miss-their-bound](stalled-relays-miss-their-bound.md): Stalled relays in every group could delay a transfer for over 5 s
- [start-id-copy-ignored](start-id-copy-ignored.md): A superseded directory was loaded although the home directory showed a later start
- [start-truncates-handovers](start-truncates-handovers.md): A start truncates `handovers` at a corrupt record
- [statement-counterparties](statement-counterparties.md): A JSON statement named one of several counterparties
- [statement-leap-seconds](statement-leap-seconds.md): Leap seconds in `TZ` shifted a statement's times
- [statement-on-slow-link](statement-on-slow-link.md): A long statement timed out on a slow link
- [statement-skips-proof](statement-skips-proof.md): A lying producer bypassed a statement's proof
- [status-request-outlives-connection](status-request-outlives-connection.md): A status request could never succeed, and outlived its connection
- [status-response-exhausts-memory](status-response-exhausts-memory.md): One status request exhausted a producer's memory
- [stop-signal-during-start](stop-signal-during-start.md): SIGTERM during a start was not a graceful stop
- [stopped-test-cluster-loses-ports](stopped-test-cluster-loses-ports.md): A test's stopped cluster could lose its ports
- [stopping-a-copied-cluster](stopping-a-copied-cluster.md): `cluster down` on a copy stopped the original
- [superseded-data-directory](superseded-data-directory.md): A return to superseded data directories forked the chain
- [survey-blocked-by-fast-clock](survey-blocked-by-fast-clock.md): One draft from a fast clock blocked all later drafts
- [surviving-prover-recovery-fork](surviving-prover-recovery-fork.md): A recovery ignored a running prover's later epoch
- [surviving-relays-recovery-fork](surviving-relays-recovery-fork.md): Relays of a later epoch delivered their hand-overs too late for a recovery
- [temporary-path-symbolic-link](temporary-path-symbolic-link.md): `token issue` wrote through a symbolic link at the registry's temporary path
- [token-registry-not-retried](token-registry-not-retried.md): A revoked token stayed valid after a transient read error
- [totals-row-without-a-known-label](totals-row-without-a-known-label.md): A totals row was paid although its amount was the sum of its group
- [transfer-writes-payout-log](transfer-writes-payout-log.md): `transfer` could write an entry of the payout log
- [transient-full-disk](transient-full-disk.md): A disk that was full for milliseconds ended the producer
- [transient-read-erased-handovers](transient-read-erased-handovers.md): Two transient read errors erased an intact `handovers` file
- [transient-start-id-read](transient-start-id-read.md): One failed read of a start id file discarded an intact voting record
- [truncated-headers-backup-complete](truncated-headers-backup-complete.md): A backup with a truncated header file was complete
- [twin-inherits-skipped-headers](twin-inherits-skipped-headers.md): The simulator's checker blamed a twin for headers that its original had skipped
- [two-candidate-columns](two-candidate-columns.md): The wrong of two columns was paid
- [uncertified-blocks-replaced](uncertified-blocks-replaced.md): Open: a recovery can replace a final block whose data a holder has
- [unconfirmed-negative-answer](unconfirmed-negative-answer.md): One producer's negative answer was accepted
- [unknown-during-snapshot-load](unknown-during-snapshot-load.md): A producer called a paid transfer unknown while it loaded a snapshot
- [unread-responses-exhaust-memory](unread-responses-exhaust-memory.md): Small unread responses took gigabytes
- [unread-standard-error](unread-standard-error.md): A node hung while nobody read its standard error
- [unreadable-handover-sector](unreadable-handover-sector.md): An unreadable sector in `handovers` ends the node at every start (open)
- [unreadable-holder-counted-as-copy](unreadable-holder-counted-as-copy.md): A holder that could not read any block stayed ready
- [unreadable-identity-sector](unreadable-identity-sector.md): An unreadable sector in `identity` or `final-certificate` ended every start
- [unreadable-sector-crash-loop](unreadable-sector-crash-loop.md): Open: an unreadable sector outside the blocks ends the producer after every start
- [unreadable-small-files](unreadable-small-files.md): An unreadable sector in a start id file or `final-certificate` ended every start
- [unreadable-snapshot-not-replaced](unreadable-snapshot-not-replaced.md): A running holder never replaced its unreadable snapshot
- [unreadable-timestamp-files](unreadable-timestamp-files.md): An unreadable timestamp file ended the producer
- [unreadable-voting-files](unreadable-voting-files.md): An unreadable sector in a voting record ended the node at every start
- [unrecorded-node-process](unrecorded-node-process.md): An interrupted `cluster up` left a node that `cluster down` missed
- [unreleased-final-blocks](unreleased-final-blocks.md): A rollback reverted final blocks that had no receipt yet
- [upgrade-after-corrected-clock-jump](upgrade-after-corrected-clock-jump.md): An upgrade from 0.2.0 halted if a forward clock jump was corrected
- [upgrade-check-failed-once](upgrade-check-failed-once.md): The upgrade check from 0.1.0 failed once
- [upgrade-refused-idle-interval](upgrade-refused-idle-interval.md): A valid configuration of 0.2.0 no longer started
- [upgrade-with-clocks-set-back](upgrade-with-clocks-set-back.md): An upgrade halted on a locked block if the clocks were set back
- [upgrade-with-unproven-lock](upgrade-with-unproven-lock.md): Open: an upgrade from 0.2.0 halts on a locked removal, or a locked block with few copies
- [validator-ahead-of-reads](validator-ahead-of-reads.md): Open: a validator shows a final block that reads omit
- [validator-header-gap](validator-header-gap.md): A validator that keeps all headers had a permanent gap
- [validators-in-higher-view](validators-in-higher-view.md): Validators stayed in a higher view and stopped voting
- [view-known-only-to-validators](view-known-only-to-validators.md): Sixteen producers took 66 s to reach the validators' view
- [views-without-release-quorum](views-without-release-quorum.md): Views without a release quorum lifted the removal guard
- [weighted-quota-burst](weighted-quota-burst.md): The burst of a submission quota ignored weights
- [wrong-clock-distorts-ages](wrong-clock-distorts-ages.md): One wrong clock hid a stall or reported a backlog
- [zero-scrub-interval](zero-scrub-interval.md): `scrub_interval_ms = 0` hung the producer

### Payouts

- [csv-second-readings](csv-second-readings.md): The other rows of a file decide between two readings of one
- [genesis-short-row](genesis-short-row.md): A short row of genesis balances took another column's number
- [late-recovery-restarts-all-holders](late-recovery-restarts-all-holders.md): A late or repeated recovery restarts every holder
- [missed-recovery-keeps-submissions](missed-recovery-keeps-submissions.md): A producer that missed a restore sent its old submissions to the restored chain
- [payout-after-hides-later-amendment](payout-after-hides-later-amendment.md): `--after` hid a later amendment of an older payout
- [payout-after-hides-old-skipped-row](payout-after-hides-old-skipped-row.md): `--amend --after` paid the row that 0.2.0 had skipped
- [payout-ambiguous-revision](payout-ambiguous-revision.md): Three kinds of revised reference were paid again
- [payout-amend-equals-older-file](payout-amend-equals-older-file.md): An amendment that equalled an older file reported that payout's receipts
- [payout-amend-selects-wrong-payout](payout-amend-selects-wrong-payout.md): An unnamed `--amend` selected an unrelated payout
- [payout-amended-pending-row-paid-twice](payout-amended-pending-row-paid-twice.md): Correcting a pending row paid both versions
- [payout-amendment-after-conflict](payout-amendment-after-conflict.md): An amendment was refused after a failed transfer took a row's nonce
- [payout-amount-beside-percentage](payout-amount-beside-percentage.md): A file with `Amount` and `Amount (%)` could not be paid
- [payout-amount-hidden-by-ignored-column](payout-amount-hidden-by-ignored-column.md): `--ignore-column 'Amount (%)'` hides `Amount` too
- [payout-busy-recipient](payout-busy-recipient.md): A recipient with many nonce ranges stopped a payout
- [payout-cache-after-restore](payout-cache-after-restore.md): After a restore, an old cache paid a file twice
- [payout-cache-exceeds-query-quota](payout-cache-exceeds-query-quota.md): A wallet's second payout failed under a very small query quota
- [payout-cache-overrides-cosigned-height](payout-cache-overrides-cosigned-height.md): `--cosigned-from-height` had no effect with a cache
- [payout-cancelled-row-paid-after-sorting](payout-cancelled-row-paid-after-sorting.md): A cancelled row was paid if the file was continued in another order
- [payout-cancelled-row-verifies-as-applied](payout-cancelled-row-verifies-as-applied.md): A cancelled row verified as `applied`
- [payout-checkpoint-without-cache](payout-checkpoint-without-cache.md): With `--checkpoint` and no cache, a wallet with earlier payouts could not pay
- [payout-compared-blocks-lost](payout-compared-blocks-lost.md): A payout relied on a comparison with blocks that a restore had lost
- [payout-concurrent-permuted-fields](payout-concurrent-permuted-fields.md): Two concurrent files with permuted extra fields both succeeded
- [payout-concurrent-skip-paid](payout-concurrent-skip-paid.md): Of two concurrent `--skip-paid` runs, one reported paid rows as unpaid
- [payout-concurrent-transfer-not-seen](payout-concurrent-transfer-not-seen.md): A transfer during a payout was not seen
- [payout-conflict-retries-failed-rows](payout-conflict-retries-failed-rows.md): A nonce conflict retried the rows that had failed
- [payout-continuation-checks](payout-continuation-checks.md): A continued payout did not check the funds, and a sorted, paid file was not recognized
- [payout-cosigned-height-awaits-timeouts](payout-cosigned-height-awaits-timeouts.md): `--cosigned-from-height` waited for two timeouts
- [payout-cosigned-height-omits-intact-blocks](payout-cosigned-height-omits-intact-blocks.md): `--cosigned-from-height` omitted the intact blocks below a lost one
- [payout-cosigned-height-with-indexed-block](payout-cosigned-height-with-indexed-block.md): `--cosigned-from-height` failed on a lost block that was still indexed
- [payout-crossed-fields-of-equal-rows](payout-crossed-fields-of-equal-rows.md): Equal rows with crossed extra fields had one layout digest
- [payout-entry-resent-after-restore](payout-entry-resent-after-restore.md): A payout sent its entry and rows to a chain that had lost the preceding entry
- [payout-extra-fields-share-identity](payout-extra-fields-share-identity.md): Two unnamed files with permuted extra fields had one identity
- [payout-full-width-punctuation](payout-full-width-punctuation.md): Full-width punctuation hid a revision marker
- [payout-invalid-sender-address](payout-invalid-sender-address.md): A payout ignored a mistyped address in a sender column
- [payout-labels-of-supplier-names](payout-labels-of-supplier-names.md): A supplier's name hid a totals row, or was taken for one
- [payout-later-revisions](payout-later-revisions.md): `v10` after `v9`, and combined markers, were paid again
- [payout-legs-not-compared](payout-legs-not-compared.md): The repeat check did not see `transfer --legs`
- [payout-lost-batch-paid-twice](payout-lost-batch-paid-twice.md): After a restore, `--skip-paid` and the first run paid the same rows
- [payout-lost-batch-shorter-file](payout-lost-batch-shorter-file.md): After a restore, `--skip-paid` with a shorter file cancels too few nonces
- [payout-lost-batch-without-payment](payout-lost-batch-without-payment.md): After a restore, two runs pay the same rows if the second counts no payment
- [payout-lost-block](payout-lost-block.md): One lost block stops the payouts of every wallet
- [payout-lost-receipts-reported](payout-lost-receipts-reported.md): A payout still reported receipts of lost blocks
- [payout-lost-wallet-reported-paid](payout-lost-wallet-reported-paid.md): A payout reports paid rows after a restore has lost its wallet
- [payout-more-malformed-rows](payout-more-malformed-rows.md): A row's trailing delimiter and two amount terminators hide malformed rows
- [payout-names-in-non-ascii-digits](payout-names-in-non-ascii-digits.md): Two payout names in non-ASCII digits were one name
- [payout-next-period-adopts-interrupted](payout-next-period-adopts-interrupted.md): The next period's file finished an interrupted payout
- [payout-obligation-model](payout-obligation-model.md): Testing payouts against hidden obligations
- [payout-old-amendment-counted-twice](payout-old-amendment-counted-twice.md): A transfer that an amendment of 0.2.0 had added to January counted for February too
- [payout-old-key-without-extra-columns](payout-old-key-without-extra-columns.md): A cancelled or replaced unnamed payout of 0.1.0 was paid if its file had an extra column
- [payout-old-skip-counted-twice](payout-old-skip-counted-twice.md): A transfer that 0.2.0 had counted for January counted for February too
- [payout-old-skip-counts-earlier-period](payout-old-skip-counts-earlier-period.md): A payout of 0.2.0 with a skipped row counted last month's salary
- [payout-old-skip-without-entry](payout-old-skip-without-entry.md): A repeated `--retry-failed --skip-paid` paid the row that 0.2.0 had skipped
- [payout-old-skipped-rows](payout-old-skipped-rows.md): An amendment paid the row that 0.2.0 had skipped
- [payout-ordinary-rows-refused](payout-ordinary-rows-refused.md): The stricter checks of rows and references refuse ordinary files
- [payout-other-name-pays-again](payout-other-name-pays-again.md): Another spelling of a name paid the file again
- [payout-outage-discards-receipts](payout-outage-discards-receipts.md): An outage discarded the receipts of a payout
- [payout-own-query-debt](payout-own-query-debt.md): Under a query quota, a large payout failed on every run
- [payout-paying-to-column](payout-paying-to-column.md): A column `Paying to` was taken for the sender's
- [payout-pending-leg-without-net-change](payout-pending-leg-without-net-change.md): A continued payout missed a pending leg that a credit offset
- [payout-pending-transfer-not-seen](payout-pending-transfer-not-seen.md): A pending credit hid a pending transfer
- [payout-percent-column](payout-percent-column.md): A payout read a column of percentages as money
- [payout-producer-hides-payment](payout-producer-hides-payment.md): One producer could hide a payment from the repeat check
- [payout-promises-of-0.2.0](payout-promises-of-0.2.0.md): Where the payout manual promises less than that of 0.2.0
- [payout-reconnect-exceeds-quota](payout-reconnect-exceeds-quota.md): A disconnection failed a payout under a small query quota
- [payout-reference-stems](payout-reference-stems.md): Revised references are compared by their stems
- [payout-remaining-full-width-separators](payout-remaining-full-width-separators.md): Further full-width separators hid a revision marker
- [payout-revision-bracket-variants](payout-revision-bracket-variants.md): Spaces or punctuation at brackets hide a revised reference
- [payout-revision-marker-separator](payout-revision-marker-separator.md): A marker's separator hid a revised reference
- [payout-revision-punctuation-and-case](payout-revision-punctuation-and-case.md): Two forms of a revised reference were not recognized
- [payout-row-nonce-transfer-paid-twice](payout-row-nonce-transfer-paid-twice.md): A row that `transfer` paid with the row's nonce was paid again
- [payout-running-through-restore](payout-running-through-restore.md): A payout reported rows as paid that a restore had lost
- [payout-scans-sdk-fence](payout-scans-sdk-fence.md): Each SDK restart added minutes to a payout under a query quota
- [payout-sender-and-account-columns](payout-sender-and-account-columns.md): Columns of the payer and of the account were ignored
- [payout-shifted-fields](payout-shifted-fields.md): `1,250/=` paid 1, and a short row paid its reference
- [payout-signs-escaped-reference](payout-signs-escaped-reference.md): A reference that was copied from a results file was paid twice
- [payout-skip-paid-cancels-other-payout](payout-skip-paid-cancels-other-payout.md): After a restore, `--skip-paid` cancels the rows of a concurrent payout
- [payout-skip-paid-counts-earlier-period](payout-skip-paid-counts-earlier-period.md): `--skip-paid` counted last month's salaries
- [payout-skip-paid-counts-earlier-retry](payout-skip-paid-counts-earlier-retry.md): `--skip-paid` counted January's retry for February
- [payout-skip-paid-counts-later-period](payout-skip-paid-counts-later-period.md): `--skip-paid` counted February's salary for January's failed row
- [payout-skip-paid-counts-later-subset](payout-skip-paid-counts-later-subset.md): January's retry counted a February that had only its failed rows
- [payout-skip-reads-entry-before-checkpoint](payout-skip-reads-entry-before-checkpoint.md): `--skip-paid --checkpoint` failed with `before_checkpoint` after an upgrade
- [payout-skipped-rows-forgotten](payout-skipped-rows-forgotten.md): A payout forgot the rows that it had skipped
- [payout-skipped-transfer-matches-other-row](payout-skipped-transfer-matches-other-row.md): `--skip-paid` was refused with the advice to add `--skip-paid`
- [payout-small-query-quota](payout-small-query-quota.md): A small query quota stopped a payout of one row
- [payout-split-amount-with-dash](payout-split-amount-with-dash.md): The unquoted amount `1,250.-` paid 1
- [payout-split-amount-with-unit](payout-split-amount-with-unit.md): `1,12,50 €` paid 12 dollars
- [payout-subtotal-with-recipient](payout-subtotal-with-recipient.md): Subtotals with a recipient were paid, and `TotalEnergies` was refused
- [payout-subtotals](payout-subtotals.md): Subtotal rows were paid, and three smaller misreadings
- [payout-superseded-amendment](payout-superseded-amendment.md): A superseded `--amend` run paid a withdrawn row
- [payout-text-after-amount-terminator](payout-text-after-amount-terminator.md): `1,250/- only` paid 1, and `--integer-amounts` refused an ordinal
- [payout-title-misread](payout-title-misread.md): A title selected the wrong currency or scale
- [payout-token-quota](payout-token-quota.md): Under a quota, a payout failed on every repetition
- [payout-total-above-labelled-rows](payout-total-above-labelled-rows.md): A labelled payment hid the totals row above it
- [payout-total-with-repeated-label](payout-total-with-repeated-label.md): A total with the previous row's label is paid
- [payout-trailing-delimiter-hides-short-row](payout-trailing-delimiter-hides-short-row.md): A trailing delimiter hid a short row
- [payout-two-edited-fields](payout-two-edited-fields.md): An unnamed file with two edited fields in every row is paid again
- [payout-two-revisions-of-one-reference](payout-two-revisions-of-one-reference.md): Two revisions of one reference hid each other
- [payout-unknown-unit-abbreviation](payout-unknown-unit-abbreviation.md): `Amount (RM)` was paid in dollars
- [payout-unreachable-search](payout-unreachable-search.md): Two cases of `--skip-paid` had lost their tests
- [payout-upgraded-name-pays-again](payout-upgraded-name-pays-again.md): A name that version 0.1.0 recorded paid again in another case
- [payout-verification-under-quota](payout-verification-under-quota.md): A payout under two quotas ends long after its last row
- [restarted-peer-pools-stale-batches](restarted-peer-pools-stale-batches.md): One restarted holder accepts the submissions of a producer that missed a restore
- [unsigned-draft-counts-as-survey](unsigned-draft-counts-as-survey.md): After an unsigned recovery draft, a producer that misses a restore keeps its submissions

### SDK

- [sdk-account-stream-blocked](sdk-account-stream-blocked.md): An exchange ended an account's verified stream
- [sdk-added-reference-repeats-key](sdk-added-reference-repeats-key.md): A key paid again with an added reference after its store was replaced
- [sdk-anchor-raised-unchecked](sdk-anchor-raised-unchecked.md): An SDK store forgot a restore of the cluster
- [sdk-batch-on-slow-uplink](sdk-batch-on-slow-uplink.md): A large batch made no progress on a slow uplink
- [sdk-batch-reports-lost-rows](sdk-batch-reports-lost-rows.md): A batch that ran through a restore of the cluster reported lost rows as paid
- [sdk-batch-returns-late](sdk-batch-returns-late.md): A batch returns minutes after its last row if one of two URLs is silent
- [sdk-client-refuses-restored-chain](sdk-client-refuses-restored-chain.md): A running SDK client times out after a restore of the cluster
- [sdk-commit-after-restore](sdk-commit-after-restore.md): A commit that reached a restored store hid a payment
- [sdk-connection-reset-skips-import](sdk-connection-reset-skips-import.md): One connection reset made the SDK pay twice
- [sdk-copied-store-pays-twice](sdk-copied-store-pays-twice.md): A copied store paid a key twice
- [sdk-damaged-store-pays-twice](sdk-damaged-store-pays-twice.md): A `FileStore` that was copied under load paid final keys again
- [sdk-database-restored-under-worker](sdk-database-restored-under-worker.md): A database that was restored under a running worker paid a final key again
- [sdk-deal-search-gaps](sdk-deal-search-gaps.md): The SDK's search missed three kinds of repeated deal
- [sdk-deal-search-incomplete](sdk-deal-search-incomplete.md): The SDK sent a deal although its search was incomplete
- [sdk-deal-under-query-quota](sdk-deal-under-query-quota.md): A deal times out under a low query quota
- [sdk-exiting-worker-blocks-store](sdk-exiting-worker-blocks-store.md): A worker that exited blocked every worker of its store
- [sdk-expired-call-blocks-batch](sdk-expired-call-blocks-batch.md): One expired call kept its whole batch from being sent
- [sdk-failed-commit-ends-process](sdk-failed-commit-ends-process.md): A failed commit of the store ended the process
- [sdk-failed-key-executes-later](sdk-failed-key-executes-later.md): A failed key executed with a new store
- [sdk-false-header-hash](sdk-false-header-hash.md): One producer could make the SDK report a restore
- [sdk-false-quota-refusals](sdk-false-quota-refusals.md): One of two URLs blocks the SDK with false quota refusals
- [sdk-fence-exhausts-leaf-budget](sdk-fence-exhausts-leaf-budget.md): The fences after a recovery exhausted `nonce_leaf_budget`
- [sdk-fence-exhausts-quota](sdk-fence-exhausts-quota.md): Each start of a wallet spent 1,024 queries on its own fence
- [sdk-fence-skips-lost-window](sdk-fence-skips-lost-window.md): The fence after a restore skipped a lost window without cancelling it
- [sdk-final-key-waits](sdk-final-key-waits.md): Final keys timed out while finality stalled
- [sdk-first-nonce-not-applied](sdk-first-nonce-not-applied.md): A wallet paid below its `firstNonce`
- [sdk-foreign-receipt-reported-as-own](sdk-foreign-receipt-reported-as-own.md): Another program's equal transfer was reported as the key's payment
- [sdk-gaps-never-cancelled](sdk-gaps-never-cancelled.md): Above the nonce budget, a full wallet never cancelled its gaps
- [sdk-header-proof-ignores-abort](sdk-header-proof-ignores-abort.md): A stream ignored its abort while it proved a header
- [sdk-high-nonce-disables-wallet](sdk-high-nonce-disables-wallet.md): One transfer with a very high nonce disabled the SDK for a wallet
- [sdk-import-request-per-cancellation](sdk-import-request-per-cancellation.md): An import sent one request for each cancellation
- [sdk-import-short-cancellations-quota](sdk-import-short-cancellations-quota.md): Short cancellations exhausted a query quota during an import
- [sdk-invalid-key-unresolved](sdk-invalid-key-unresolved.md): An invalid public key was unresolved on every call
- [sdk-invisible-restore](sdk-invisible-restore.md): A restore that kept `instanceId` repeated a payment in flight
- [sdk-leg-currency-unbatched-queries](sdk-leg-currency-unbatched-queries.md): Each leg's currency check sent its own queries
- [sdk-leg-paid-again](sdk-leg-paid-again.md): The SDK paid again what a leg had paid
- [sdk-long-statement-under-quota](sdk-long-statement-under-quota.md): A deal with a long statement times out under a query quota
- [sdk-lookup-exceeds-timeout](sdk-lookup-exceeds-timeout.md): A payment outlasted its `timeoutMs`
- [sdk-lost-chain-wins-dispute](sdk-lost-chain-wins-dispute.md): A lost chain won a dispute about a header
- [sdk-lost-conflict-receipt](sdk-lost-conflict-receipt.md): A restore that lost a nonce's cancellation made two workers pay one key
- [sdk-lost-deal-cursor](sdk-lost-deal-cursor.md): The deal search skipped a deal below a cursor that a restore had lost
- [sdk-lost-deal-refused](sdk-lost-deal-refused.md): A wallet refused a deal that a restore had lost
- [sdk-lost-receipt-failed-query](sdk-lost-receipt-failed-query.md): One failed header query let a lying URL confirm a lost receipt
- [sdk-lost-receipt-hidden-recovery](sdk-lost-receipt-hidden-recovery.md): One reset at each honest URL hid a recovery from a new client
- [sdk-lost-receipt-new-client](sdk-lost-receipt-new-client.md): A new client accepted the receipt of a lost block
- [sdk-lost-receipt-replayed](sdk-lost-receipt-replayed.md): A replayed receipt of a lost block counted as a payment
- [sdk-lost-receipt-retry-regressions](sdk-lost-receipt-retry-regressions.md): Repeated header checks delayed or blocked payments after a recovery
- [sdk-lost-transaction-delivered](sdk-lost-transaction-delivered.md): A transaction of a lost window repeated a payment after a restore
- [sdk-missing-response-ends-wait](sdk-missing-response-ends-wait.md): A missing response ended the wait for a pending transfer
- [sdk-new-store-header-unsynced](sdk-new-store-header-unsynced.md): A power loss could leave a new `FileStore` unopenable
- [sdk-old-worker-repeats-key](sdk-old-worker-repeats-key.md): A worker of 0.2.0 paid again what a new worker had paid
- [sdk-opening-store-discards-commit](sdk-opening-store-discards-commit.md): Opening a `FileStore` discarded a commit of another process
- [sdk-other-sender-starves-wallet](sdk-other-sender-starves-wallet.md): Another sender starved the SDK
- [sdk-own-missing-receipt-blocks-wallet](sdk-own-missing-receipt-blocks-wallet.md): A pruned or lost receipt of the store's last payment blocked the wallet
- [sdk-own-redemption-repeated](sdk-own-redemption-repeated.md): An issuer's redemption from its own wallet executed twice
- [sdk-paused-producer-hides-archive](sdk-paused-producer-hides-archive.md): A paused producer made a repeated SDK key fail with `pruned`
- [sdk-payment-in-flight-during-restore](sdk-payment-in-flight-during-restore.md): A payment in flight during a restore of the cluster was paid twice
- [sdk-payout-rows-paid-again](sdk-payout-rows-paid-again.md): The SDK paid again what `payout` had paid
- [sdk-pending-deal-repeated](sdk-pending-deal-repeated.md): The SDK repeated a deal that was pending
- [sdk-pending-transfer-repeated](sdk-pending-transfer-repeated.md): The SDK repeated another program's pending transfer
- [sdk-pruned-anchor-hides-restore](sdk-pruned-anchor-hides-restore.md): A store paid twice after a restore if its anchor was pruned
- [sdk-pruned-never-reported](sdk-pruned-never-reported.md): The SDK's handling of `pruned` never ran
- [sdk-pruned-receipt-hides-others](sdk-pruned-receipt-hides-others.md): A missing receipt counted as another payment
- [sdk-query-quota-blocks-import](sdk-query-quota-blocks-import.md): A query quota kept a new store from paying
- [sdk-quota-skips-confirmation](sdk-quota-skips-confirmation.md): A quota refusal let one lying producer cause a double payment
- [sdk-read-only-repeated-batch](sdk-read-only-repeated-batch.md): A read-only token could not repeat a paid batch under a query quota
- [sdk-reader-limit](sdk-reader-limit.md): Only 126 processes could share a store
- [sdk-recovered-url-ignored](sdk-recovered-url-ignored.md): A URL was ignored after a timeout, so one lying producer caused a double payment
- [sdk-reference-delays-other-payments](sdk-reference-delays-other-payments.md): A payment with a reference delays those without
- [sdk-repeated-batch-exhausts-quota](sdk-repeated-batch-exhausts-quota.md): A repeated batch starved under a query quota
- [sdk-repeated-issuance-refused](sdk-repeated-issuance-refused.md): Repeating an applied issuance threw `currency_invalid`
- [sdk-repeats-applied-deal](sdk-repeats-applied-deal.md): The SDK executed a deal again that the command had applied
- [sdk-replaced-data-file-crashes-worker](sdk-replaced-data-file-crashes-worker.md): Replacing a store's `data.mdb` crashed its running worker
- [sdk-request-read-late](sdk-request-read-late.md): A reused request object was read after the call had returned
- [sdk-response-exhausts-heap](sdk-response-exhausts-heap.md): One response exhausted the client's heap
- [sdk-restart-with-silent-url](sdk-restart-with-silent-url.md): A restarted wallet's first payment is slow if one of two URLs is silent
- [sdk-restore-before-anchor](sdk-restore-before-anchor.md): A restore right after a claim or a fence made the SDK pay twice
- [sdk-restored-store-not-fenced](sdk-restored-store-not-fenced.md): A restored store or a snapshot counted as its original
- [sdk-retries-resolve-no-row](sdk-retries-resolve-no-row.md): Retries of a batch on a slow link resolved no row
- [sdk-rotation-repeated](sdk-rotation-repeated.md): A repeated `rotateKey` reinstated a retired key
- [sdk-scoped-token-wrong-currency](sdk-scoped-token-wrong-currency.md): The SDK applied an amount in the wrong currency with a scoped token
- [sdk-second-producer-replays-receipt](sdk-second-producer-replays-receipt.md): A lost receipt was accepted from the second producer that was asked
- [sdk-second-restore-defeats-fence](sdk-second-restore-defeats-fence.md): A second restore of the same backups lets a lost transaction repeat a payment
- [sdk-signer-change-repeats-key](sdk-signer-change-repeats-key.md): `allowDuplicate` repeated a key of 0.1.0 after a change of signer
- [sdk-silent-cosigner](sdk-silent-cosigner.md): A silent cosigner blocked plain payments
- [sdk-silent-producer-blocks-import](sdk-silent-producer-blocks-import.md): A silent producer blocked a store whose last batch was pruned
- [sdk-silent-second-url](sdk-silent-second-url.md): A silent second URL delays each SDK payment
- [sdk-skip-advice-pays-twice](sdk-skip-advice-pays-twice.md): Following an error's `skippedNonces` paid twice
- [sdk-slow-signature-blocks-payments](sdk-slow-signature-blocks-payments.md): One slow signature failed unrelated payments
- [sdk-split-fence-exhausts-quota](sdk-split-fence-exhausts-quota.md): A split fence exhausted the query quota after a restart
- [sdk-stale-issuer-roles](sdk-stale-issuer-roles.md): A stale registry let 100 KWD be issued as 100,000 JPY
- [sdk-statement-cursor](sdk-statement-cursor.md): `readStatement` did not check that its cursor advances
- [sdk-store-after-cluster-restore](sdk-store-after-cluster-restore.md): After a restore of the cluster, an SDK store paid twice or reported another payment
- [sdk-store-opened-during-last-close](sdk-store-opened-during-last-close.md): A `FileStore` could not be opened after an opening overlapped its last close
- [sdk-store-process-runs-preloads](sdk-store-process-runs-preloads.md): A preload in `NODE_OPTIONS` blocked a worker thread's `FileStore`
- [sdk-stream-cursor-after-cluster-restore](sdk-stream-cursor-after-cluster-restore.md): A stream's cursor skipped credits after a restore of the cluster
- [sdk-stream-cursor-poisoned](sdk-stream-cursor-poisoned.md): One false cursor silenced a stream
- [sdk-stream-forged-fields](sdk-stream-forged-fields.md): The verified stream accepted a forged time and forged cosigners
- [sdk-stream-ignores-abort](sdk-stream-ignores-abort.md): An aborted stream went on during an outage
- [sdk-stream-on-slow-link](sdk-stream-on-slow-link.md): The SDK's stream yielded nothing on a slow link
- [sdk-stream-time-bounds](sdk-stream-time-bounds.md): The verified stream accepted forged time bounds
- [sdk-stream-truncated-under-quota](sdk-stream-truncated-under-quota.md): One producer could end a stream early under a query quota
- [sdk-surrogate-keys-share-reference](sdk-surrogate-keys-share-reference.md): Keys that differ in an unpaired surrogate shared a receipt
- [sdk-terminated-thread-blocks-store](sdk-terminated-thread-blocks-store.md): A terminated worker thread blocks every process of a `FileStore`
- [sdk-timestamp-nonces](sdk-timestamp-nonces.md): The SDK could not pay beside a sender that uses timestamps as nonces
- [sdk-unanchored-rows](sdk-unanchored-rows.md): A batch reported lost rows that no anchor covered
- [sdk-upgrade-needs-every-producer](sdk-upgrade-needs-every-producer.md): A store's upgrade waits for a stopped producer
- [sdk-upgrade-queries-pruned-fence](sdk-upgrade-queries-pruned-fence.md): A pruned fence delays a store's upgrade
- [sdk-upgrade-response-hangs](sdk-upgrade-response-hangs.md): One HTTP 101 response blocked a wallet
- [sdk-upgraded-store-misses-transfer](sdk-upgraded-store-misses-transfer.md): An upgraded store paid again what `transfer` had paid
- [sdk-wallet-invariants](sdk-wallet-invariants.md): The invariants of the SDK's wallet
- [sdk-workers-livelock](sdk-workers-livelock.md): Many workers of a custom store almost stopped paying

## Recent entries

- [client-chain-guard](client-chain-guard.md): A client uses a connection only after it has shown the client's newest header
- [client-idempotency-keys](client-idempotency-keys.md): One stateless payer for one key or a million
- [cursors-after-restores](cursors-after-restores.md): Cursors and completeness after a restore
- [failed-sync-in-header-store](failed-sync-in-header-store.md): Headers of a failed sync were reported as durable
- [generations](generations.md): Generations: the interval between a lossy recovery and its declaration
- [http-last-attempt](http-last-attempt.md): What an HTTP submission of a failed attempt reports
- [inner-loop](inner-loop.md): Checking only what a change touches
- [member-findings](member-findings.md): `diagnose` said `healthy` beside four faults of members
- [outcome-index-ids](outcome-index-ids.md): Attempts in the outcome index
- [payout-by-ids](payout-by-ids.md): Payouts by ids and control values
- [sdk-chain-head](sdk-chain-head.md): The SDK follows one verified head
- [sdk-complete-history](sdk-complete-history.md): Streams and statements of the SDK detect omissions
- [sdk-stateless-wallet](sdk-stateless-wallet.md): The SDK's wallet keeps no state
- [exactly-once-acceptance](exactly-once-acceptance.md): Paying each key once through kills, an erased disk and a restore
- [forked-histories](forked-histories.md): Checking histories with keys and lossy restores
- [id-store](id-store.md): The id store: a trie with buffered pages
- [snapshot-quarantine](snapshot-quarantine.md): A corrupt snapshot was deleted before it had a replacement
- [idempotency-keys-review](idempotency-keys-review.md): Review of the tests and limits that changed with idempotency keys
- [import-matching](import-matching.md): Matching old payments to keys
- [rules-version-3](rules-version-3.md): Execution rules, version 3
