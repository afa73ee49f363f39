# Prometheus alert rules. Scrape each ledger as one job. docs/operate/operations.md says what to do about each alert.
groups:
  - name: proofledger
    rules:
      - alert: ProofledgerFinalityStalled
        expr: min by (job) (proofledger_finality_age_seconds) > 10
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: No block has become final for {{ $value | humanizeDuration }}. Run `proofledger diagnose`.

      - alert: ProofledgerFinalityConflict
        expr: min by (job) (proofledger_conflict_height > 0)
        labels: {severity: critical}
        annotations:
          summary: A client has proven another final block at height {{ $value }}. Run `proofledger diagnose`.

      - alert: ProofledgerProvingBehind
        expr: quantile by (job) (0.5, proofledger_unproven_age_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The oldest block has waited {{ $value | humanizeDuration }} for its proof.

      - alert: ProofledgerBacklogNearLimit
        expr: quantile by (job) (0.5, proofledger_unfinalized_transfers / proofledger_unproven_transfers_max) > 0.5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The backlog is at {{ $value | humanizePercentage }} of the limit at which transfers are refused.

      - alert: ProofledgerStakeLow
        # A producer that is cut off sees no ballot, so it keeps its last count.
        expr: >
          max by (job) (proofledger_online_stake / proofledger_membership_stake unless (
            proofledger_finality_age_seconds > on (job) group_left min by (job) (proofledger_finality_age_seconds) + 10
          )) < 0.8
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Only {{ $value | humanizePercentage }} of the stake votes. Finality needs more than two-thirds.

      - alert: ProofledgerHaltMarginLow
        expr: quantile by (job) (0.5, proofledger_stake_margin / (proofledger_stake_margin_max > 0)) <= 0.5
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: For an hour, absent stake has taken half of the margin to a halt. See `proofledger validators list`.

      - alert: ProofledgerReleaseMissing
        expr: proofledger_awaits_release > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks a working program of the active release. Its log names that release."

      - alert: ProofledgerReleaseFailed
        expr: proofledger_failed_releases > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A later release on {{ $labels.instance }} fails its check. Its log has the cause.

      - alert: ProofledgerProducerFaulty
        expr: max by (job) (proofledger_faulty_producers) > 0
        labels: {severity: critical}
        annotations:
          summary: A producer has signed a forgery or conflicting proposals. Run `proofledger diagnose`.

      - alert: ProofledgerKeyInUseTwice
        expr: max_over_time(proofledger_key_in_use_twice[1m]) == 1
        labels: {severity: critical}
        annotations:
          summary: Another process uses the key of the node at {{ $labels.instance }}.

      - alert: ProofledgerRelaysUnreachable
        expr: sum by (job) (proofledger_unreachable_relays) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} relays forward no vote of their group. Run `proofledger diagnose`."

      - alert: ProofledgerAggregatorsDown
        expr: max by (job) (proofledger_aggregators) - max by (job) (proofledger_live_aggregators) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} aggregators follow no producer, so their validators use a slower path."

      - alert: ProofledgerAggregatorFaulty
        expr: max by (job) (proofledger_faulty_aggregators) > 0
        labels: {severity: warning}
        annotations:
          summary: An aggregator has sent an invalid sum of votes. Run `proofledger diagnose`.

      - alert: ProofledgerCustodyShort
        expr: max by (job) (proofledger_custody_satisfiable) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: Too few holders are up to store new blocks.

      - alert: ProofledgerHolderQuorumShort
        expr: max by (job) (proofledger_live_holders - proofledger_answer_holders_min) < 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: Too few holders are up for receipts and reads.

      - alert: ProofledgerNoHolderServing
        expr: max by (job) (proofledger_serving and proofledger_holders) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No running holder answers clients. Run `proofledger diagnose`.

      - alert: ProofledgerHolderUnready
        # The average also catches a holder that is ready only now and then.
        expr: avg_over_time(proofledger_ready[1m]) < 0.9 and proofledger_holders
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The holder at {{ $labels.instance }} is running but not ready.

      - alert: ProofledgerReplicaUnready
        expr: avg_over_time(proofledger_replica_refusing[1m]) > 0.1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The replica at {{ $labels.instance }} is running but refuses clients.

      - alert: ProofledgerShippingBehind
        expr: proofledger_shipping_lag_seconds > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: An object store of {{ $labels.instance }} is over 10 s behind the chain.

      - alert: ProofledgerObjectsDamaged
        expr: proofledger_unrepaired_object_height > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The holder at {{ $labels.instance }} cannot replace a missing or damaged object.

      - alert: ProofledgerObjectHeadsConflict
        expr: proofledger_conflicting_object_heads > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: An object store of {{ $labels.instance }} has a head that makes a download fail.

      - alert: ProofledgerCopiesLow
        expr: max by (job) (proofledger_block_copies_min) < 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Every holder has recently sampled a final block with at most {{ $value }} proven copies.

      - alert: ProofledgerUnderReplicated
        expr: quantile by (job) (0.5, proofledger_under_replicated_blocks) > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: Running holders have under three copies of {{ $value }} final blocks.

      - alert: ProofledgerHistoryStalled
        expr: >
          proofledger_missing_blocks > proofledger_lost_blocks
          and increase(proofledger_repaired_blocks_total[2m]) == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The holder at {{ $labels.instance }} lacks {{ $value }} final blocks, and restores none.

      - alert: ProofledgerIdStoreFailed
        # The second operand covers a failure that precedes the first scrape of a holder.
        expr: >
          increase(proofledger_id_store_failures_total[15m]) > 0
          or (proofledger_id_store_failures_total > 0
          unless last_over_time(proofledger_id_store_failures_total[1h] offset 15m))
        labels: {severity: warning}
        annotations:
          summary: The holder at {{ $labels.instance }} found a corrupt or unreadable page of payment ids.

      - alert: ProofledgerDataDeleted
        expr: proofledger_data_deleted == 1
        labels: {severity: critical}
        annotations:
          summary: The node at {{ $labels.instance }} has halted because its data was deleted.

      - alert: ProofledgerRefusalsHigh
        # The other reasons are the clients' own errors.
        expr: >
          sum by (job) (rate(proofledger_ingress_refusals_total{reason=~"overloaded|not_ready"}[1m]))
          / sum by (job) (rate(proofledger_ingress_submitted_total[1m])) > 0.05
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Producers refuse {{ $value | humanizePercentage }} of all submissions.

      - alert: ProofledgerDiskLow
        expr: >
          min without (directory) (
            proofledger_volume_available_bytes / proofledger_volume_size_bytes < 0.1
            or predict_linear(proofledger_volume_available_bytes[1h], 12 * 3600) < 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is over 90% full, or will be full within 12 hours.

      - alert: ProofledgerDiskFull
        expr: proofledger_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: The node at {{ $labels.instance }} waits for free disk space.

      - alert: ProofledgerSnapshotsSkipped
        expr: increase(proofledger_skipped_snapshots_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} could not write a snapshot.

      - alert: ProofledgerIdBufferFull
        expr: proofledger_id_buffer_full == 1
        labels: {severity: critical}
        annotations:
          summary: The node at {{ $labels.instance }} refuses new payment ids until it can write a snapshot.

      - alert: ProofledgerCertificateExpiring
        expr: proofledger_certificate_remaining_seconds < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The HTTPS certificate of {{ $labels.instance }} expires within 14 days, or has expired.

      - alert: ProofledgerNodeDown
        expr: up{job=~"proofledger.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The node at {{ $labels.instance }} does not answer.

      - alert: ProofledgerProducersUnreachable
        # Without it, the loss of all producers would silence every alert above that is about the whole ledger.
        # A job that scrapes /metrics/validators has no such series.
        expr: >-
          count by (job) (up{job=~"proofledger.*", job!~".*-validators"})
          unless count by (job) (proofledger_finality_age_seconds)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No running producer answers.
