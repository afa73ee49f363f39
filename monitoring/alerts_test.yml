# For `promtool test rules`: each alert is inactive, fires and clears. Samples are one minute apart.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: proofledger_finality_age_seconds{job="proofledger", instance="a"}
        values: 1 1 30+60x3 1
      - series: proofledger_finality_age_seconds{job="proofledger", instance="b"}
        values: 90 90 90+60x3 300
    alert_rule_test:
      - {alertname: ProofledgerFinalityStalled, eval_time: 1m}
      - alertname: ProofledgerFinalityStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: No block has become final for 1m 30s. Run `proofledger diagnose`.
      - {alertname: ProofledgerFinalityStalled, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: proofledger_conflict_height{job="proofledger", instance="a"}
        values: 0 0 41 0
      - series: proofledger_conflict_height{job="proofledger", instance="b"}
        values: 0x3
    alert_rule_test:
      - {alertname: ProofledgerFinalityConflict, eval_time: 1m}
      - alertname: ProofledgerFinalityConflict
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: A client has proven another final block at height 41. Run `proofledger diagnose`.
      - {alertname: ProofledgerFinalityConflict, eval_time: 3m}

  - interval: 1m
    input_series:
      - series: proofledger_unproven_age_seconds{job="proofledger", instance="a"}
        values: 0 0 20 20 20 20 0
    alert_rule_test:
      - {alertname: ProofledgerProvingBehind, eval_time: 1m}
      - alertname: ProofledgerProvingBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: The oldest block has waited 20s for its proof.
      - {alertname: ProofledgerProvingBehind, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: proofledger_unfinalized_transfers{job="proofledger", instance="a"}
        values: 10 10 60 60 60 60 10
      - series: proofledger_unproven_transfers_max{job="proofledger", instance="a"}
        values: 100x6
    alert_rule_test:
      - {alertname: ProofledgerBacklogNearLimit, eval_time: 1m}
      - alertname: ProofledgerBacklogNearLimit
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: The backlog is at 60% of the limit at which transfers are refused.
      - {alertname: ProofledgerBacklogNearLimit, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: proofledger_online_stake{job="proofledger", instance="a"}
        values: 90 90 70 70 70 70 90
      - series: proofledger_membership_stake{job="proofledger", instance="a"}
        values: 100x6
    alert_rule_test:
      - {alertname: ProofledgerStakeLow, eval_time: 3m}
      - alertname: ProofledgerStakeLow
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: Only 70% of the stake votes. Finality needs more than two-thirds.
      - {alertname: ProofledgerStakeLow, eval_time: 6m}

  - interval: 1m
    input_series:
      - {series: 'proofledger_online_stake{job="proofledger", instance="a"}', values: 100 83x70}
      - {series: 'proofledger_membership_stake{job="proofledger", instance="a"}', values: 100x71}
      - {series: 'proofledger_stake_margin{job="proofledger", instance="a"}', values: 33 16x70}
      - {series: 'proofledger_stake_margin_max{job="proofledger", instance="a"}', values: 33x71}
      - {series: 'proofledger_awaits_release{job="proofledger", instance="v"}', values: 0 1x9}
      - {series: 'proofledger_failed_releases{job="proofledger", instance="v"}', values: 0 1x9}
      - {series: 'proofledger_faulty_producers{job="proofledger", instance="a"}', values: 0 0 1}
      - {series: 'proofledger_key_in_use_twice{job="proofledger", instance="v"}', values: 0 0 1}
      - {series: 'proofledger_unreachable_relays{job="proofledger", instance="a"}', values: 0 2x9}
      - {series: 'proofledger_aggregators{job="proofledger", instance="a"}', values: 8x10}
      - {series: 'proofledger_live_aggregators{job="proofledger", instance="a"}', values: 8 6x9}
      - {series: 'proofledger_faulty_aggregators{job="proofledger", instance="a"}', values: 0 0 1}
    alert_rule_test:
      - {alertname: ProofledgerAggregatorsDown, eval_time: 2m}
      - alertname: ProofledgerAggregatorsDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: 2 aggregators follow no producer, so their validators use a slower path.
      - {alertname: ProofledgerAggregatorFaulty, eval_time: 1m}
      - alertname: ProofledgerAggregatorFaulty
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: An aggregator has sent an invalid sum of votes. Run `proofledger diagnose`.
      - alertname: ProofledgerReleaseMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: v, severity: critical}
            exp_annotations:
              summary: v lacks a working program of the active release. Its log names that release.
      - {alertname: ProofledgerReleaseFailed, eval_time: 4m}
      - alertname: ProofledgerReleaseFailed
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: v, severity: warning}
            exp_annotations:
              summary: A later release on v fails its check. Its log has the cause.
      - {alertname: ProofledgerHaltMarginLow, eval_time: 55m}
      - alertname: ProofledgerHaltMarginLow
        eval_time: 65m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: For an hour, absent stake has taken half of the margin to a halt. See `proofledger validators list`.
      - {alertname: ProofledgerProducerFaulty, eval_time: 1m}
      - alertname: ProofledgerProducerFaulty
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: A producer has signed a forgery or conflicting proposals. Run `proofledger diagnose`.
      - {alertname: ProofledgerKeyInUseTwice, eval_time: 1m}
      - alertname: ProofledgerKeyInUseTwice
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: v, severity: critical}
            exp_annotations:
              summary: Another process uses the key of the node at v.
      - {alertname: ProofledgerRelaysUnreachable, eval_time: 4m}
      - alertname: ProofledgerRelaysUnreachable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: 2 relays forward no vote of their group. Run `proofledger diagnose`.

  # Producer b is cut off.
  - interval: 1m
    input_series:
      - {series: 'proofledger_online_stake{job="proofledger", instance="a"}', values: 70x5}
      - {series: 'proofledger_online_stake{job="proofledger", instance="b"}', values: 100x5}
      - {series: 'proofledger_membership_stake{job="proofledger", instance="a"}', values: 100x5}
      - {series: 'proofledger_membership_stake{job="proofledger", instance="b"}', values: 100x5}
      - {series: 'proofledger_finality_age_seconds{job="proofledger", instance="a"}', values: 1x5}
      - {series: 'proofledger_finality_age_seconds{job="proofledger", instance="b"}', values: 0+60x5}
    alert_rule_test:
      - alertname: ProofledgerStakeLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: Only 70% of the stake votes. Finality needs more than two-thirds.

  - interval: 1m
    input_series:
      - series: proofledger_custody_satisfiable{job="proofledger", instance="a"}
        values: 1 1 0 0 0 0 1
      - series: proofledger_custody_satisfiable{job="proofledger", instance="b"}
        values: 0x6
    alert_rule_test:
      - {alertname: ProofledgerCustodyShort, eval_time: 1m}
      - alertname: ProofledgerCustodyShort
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: Too few holders are up to store new blocks.
      - {alertname: ProofledgerCustodyShort, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: proofledger_block_copies_min{job="proofledger", instance="a"}
        values: 4 4 2 2 2 2 3
    alert_rule_test:
      - {alertname: ProofledgerCopiesLow, eval_time: 1m}
      - alertname: ProofledgerCopiesLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: Every holder has recently sampled a final block with at most 2 proven copies.
      - {alertname: ProofledgerCopiesLow, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: proofledger_ingress_refusals_total{job="proofledger", instance="a", reason="overloaded"}
        values: 0 0 20+20x4 100 100
      - series: proofledger_ingress_refusals_total{job="proofledger", instance="a", reason="signature_invalid"}
        values: 0+50x8
      - series: proofledger_ingress_submitted_total{job="proofledger", instance="a"}
        values: 0+100x8
    alert_rule_test:
      - {alertname: ProofledgerRefusalsHigh, eval_time: 1m}
      - alertname: ProofledgerRefusalsHigh
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning}
            exp_annotations:
              summary: Producers refuse 20% of all submissions.
      - {alertname: ProofledgerRefusalsHigh, eval_time: 8m}

  - interval: 1m
    input_series:
      - series: proofledger_volume_available_bytes{job="proofledger", instance="a", directory="blocks"}
        values: 5x15 50x100
      - series: proofledger_volume_size_bytes{job="proofledger", instance="a", directory="blocks"}
        values: 100x116
      - series: proofledger_volume_available_bytes{job="proofledger", instance="a", directory="headers"}
        values: 2x116
      - series: proofledger_volume_size_bytes{job="proofledger", instance="a", directory="headers"}
        values: 2x116
    alert_rule_test:
      - {alertname: ProofledgerDiskLow, eval_time: 5m}
      - alertname: ProofledgerDiskLow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning, instance: a}
            exp_annotations:
              summary: The disk of a is over 90% full, or will be full within 12 hours.
      - {alertname: ProofledgerDiskLow, eval_time: 20m}

  - interval: 1m
    input_series:
      - series: proofledger_volume_available_bytes{job="proofledger", instance="a", directory="blocks"}
        values: 900-2x20 860x100
      - series: proofledger_volume_size_bytes{job="proofledger", instance="a", directory="blocks"}
        values: 1000x121
    alert_rule_test:
      - {alertname: ProofledgerDiskLow, eval_time: 5m}
      - alertname: ProofledgerDiskLow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning, instance: a}
            exp_annotations:
              summary: The disk of a is over 90% full, or will be full within 12 hours.
      - {alertname: ProofledgerDiskLow, eval_time: 100m}

  - interval: 1m
    input_series:
      - series: proofledger_disk_full{job="proofledger", instance="a"}
        values: 0 0 1 0
    alert_rule_test:
      - {alertname: ProofledgerDiskFull, eval_time: 1m}
      - alertname: ProofledgerDiskFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical, instance: a}
            exp_annotations:
              summary: The node at a waits for free disk space.
      - {alertname: ProofledgerDiskFull, eval_time: 3m}

  - interval: 1m
    input_series:
      - series: proofledger_skipped_snapshots_total{job="proofledger", instance="a"}
        values: 0 0 1x70
      - series: proofledger_id_buffer_full{job="proofledger", instance="a"}
        values: 0 0 0 1 0
    alert_rule_test:
      - {alertname: ProofledgerSnapshotsSkipped, eval_time: 1m}
      - alertname: ProofledgerSnapshotsSkipped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning, instance: a}
            exp_annotations:
              summary: The node at a could not write a snapshot.
      - {alertname: ProofledgerSnapshotsSkipped, eval_time: 65m}
      - {alertname: ProofledgerIdBufferFull, eval_time: 2m}
      - alertname: ProofledgerIdBufferFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical, instance: a}
            exp_annotations:
              summary: The node at a refuses new payment ids until it can write a snapshot.
      - {alertname: ProofledgerIdBufferFull, eval_time: 4m}

  - interval: 1m
    input_series:
      - series: up{job="proofledger", instance="a"}
        values: 1 1 0 0 0 0 1
    alert_rule_test:
      - {alertname: ProofledgerNodeDown, eval_time: 1m}
      - alertname: ProofledgerNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: warning, instance: a}
            exp_annotations:
              summary: The node at a does not answer.
      - {alertname: ProofledgerNodeDown, eval_time: 6m}

  - interval: 1m
    input_series:
      - series: up{job="proofledger", instance="a"}
        values: 1 1 0 0 0 0 1
      - series: proofledger_finality_age_seconds{job="proofledger", instance="a"}
        values: 1 1 stale _ _ _ 1
    alert_rule_test:
      - {alertname: ProofledgerProducersUnreachable, eval_time: 1m}
      - alertname: ProofledgerProducersUnreachable
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: No running producer answers.
      - {alertname: ProofledgerProducersUnreachable, eval_time: 6m}

  # The second job of prometheus.yml has no series about the ledger.
  - interval: 1m
    input_series:
      - series: up{job="proofledger", instance="a"}
        values: 1x5
      - series: up{job="proofledger-validators", instance="a"}
        values: 1x5
      - series: proofledger_finality_age_seconds{job="proofledger", instance="a"}
        values: 1x5
    alert_rule_test:
      - {alertname: ProofledgerProducersUnreachable, eval_time: 4m}

  - interval: 1m
    input_series:
      - series: proofledger_under_replicated_blocks{job="proofledger", instance="a"}
        values: 0 90 80 80 80 80 80 0
      - series: proofledger_missing_blocks{job="proofledger", instance="a"}
        values: 0 90 80 80 80 80 80 0
      - series: proofledger_lost_blocks{job="proofledger", instance="a"}
        values: 0x7
      - series: proofledger_repaired_blocks_total{job="proofledger", instance="a"}
        values: 0 10 20 20 20 20 20 100
      - series: proofledger_data_deleted{job="proofledger", instance="b"}
        values: 0 1
    alert_rule_test:
      - {alertname: ProofledgerUnderReplicated, eval_time: 7m}
      - alertname: ProofledgerUnderReplicated
        eval_time: 3m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: Running holders have under three copies of 80 final blocks.
      - {alertname: ProofledgerHistoryStalled, eval_time: 2m}
      - alertname: ProofledgerHistoryStalled
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: The holder at a lacks 80 final blocks, and restores none.
      - {alertname: ProofledgerDataDeleted, eval_time: 0m}
      - alertname: ProofledgerDataDeleted
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: b, severity: critical}
            exp_annotations:
              summary: The node at b has halted because its data was deleted.

  - interval: 1m
    input_series:
      - series: proofledger_certificate_remaining_seconds{job="proofledger", instance="a"}
        values: 1209630 1209570
    alert_rule_test:
      - {alertname: ProofledgerCertificateExpiring, eval_time: 0m}
      - alertname: ProofledgerCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: The HTTPS certificate of a expires within 14 days, or has expired.

  - interval: 1m
    input_series:
      - series: proofledger_live_holders{job="proofledger", instance="a"}
        values: 8 6 5x3 6x2
      - series: proofledger_answer_holders_min{job="proofledger", instance="a"}
        values: 6x8
      - series: proofledger_live_holders{job="proofledger", instance="isolated"}
        values: 1x8
      - series: proofledger_answer_holders_min{job="proofledger", instance="isolated"}
        values: 6x8
    alert_rule_test:
      - {alertname: ProofledgerHolderQuorumShort, eval_time: 1m}
      - alertname: ProofledgerHolderQuorumShort
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: Too few holders are up for receipts and reads.
      - {alertname: ProofledgerHolderQuorumShort, eval_time: 8m}

  - interval: 1m
    input_series:
      - series: proofledger_serving{job="proofledger", instance="a"}
        values: 1 1 0x3 1x2
      - series: proofledger_holders{job="proofledger", instance="a"}
        values: 4x8
      - series: proofledger_serving{job="proofledger", instance="validator"}
        values: 1x8
    alert_rule_test:
      - {alertname: ProofledgerNoHolderServing, eval_time: 1m}
      - alertname: ProofledgerNoHolderServing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, severity: critical}
            exp_annotations:
              summary: No running holder answers clients. Run `proofledger diagnose`.
      - {alertname: ProofledgerNoHolderServing, eval_time: 8m}

  - interval: 1m
    input_series:
      - series: proofledger_ready{job="proofledger", instance="a"}
        values: 1 1 0x3 1x2
      - series: proofledger_holders{job="proofledger", instance="a"}
        values: 4x8
      - series: proofledger_ready{job="proofledger", instance="validator"}
        values: 0x8
    alert_rule_test:
      - {alertname: ProofledgerHolderUnready, eval_time: 1m}
      - alertname: ProofledgerHolderUnready
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: The holder at a is running but not ready.
      - {alertname: ProofledgerHolderUnready, eval_time: 8m}

  - interval: 1m
    input_series:
      - series: proofledger_id_store_failures_total{job="proofledger", instance="a"}
        values: 0x19 1x60
      - series: proofledger_id_store_failures_total{job="proofledger", instance="failed-at-start"}
        values: _x40 1x40
    alert_rule_test:
      - {alertname: ProofledgerIdStoreFailed, eval_time: 19m}
      - alertname: ProofledgerIdStoreFailed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: The holder at a found a corrupt or unreadable page of payment ids.
      - {alertname: ProofledgerIdStoreFailed, eval_time: 37m}
      - alertname: ProofledgerIdStoreFailed
        eval_time: 41m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: failed-at-start, severity: warning}
            exp_annotations:
              summary: The holder at failed-at-start found a corrupt or unreadable page of payment ids.
      - {alertname: ProofledgerIdStoreFailed, eval_time: 57m}

  - interval: 1m
    input_series:
      - series: proofledger_replica_refusing{job="proofledger", instance="a"}
        values: 0 0 1 1 1 1 0 0 0
    alert_rule_test:
      - {alertname: ProofledgerReplicaUnready, eval_time: 1m}
      - alertname: ProofledgerReplicaUnready
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: The replica at a is running but refuses clients.
      - {alertname: ProofledgerReplicaUnready, eval_time: 8m}

  - interval: 1m
    input_series:
      - series: proofledger_shipping_lag_seconds{job="proofledger", instance="a"}
        values: 1 11 1 11 71 131 1
      - series: proofledger_unrepaired_object_height{job="proofledger", instance="a"}
        values: 0 0 0 70 70 70 0
      - series: proofledger_conflicting_object_heads{job="proofledger", instance="a"}
        values: 0 1 0 1 1 1 0
    alert_rule_test:
      - {alertname: ProofledgerShippingBehind, eval_time: 2m}
      - alertname: ProofledgerShippingBehind
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: warning}
            exp_annotations:
              summary: An object store of a is over 10 s behind the chain.
      - {alertname: ProofledgerShippingBehind, eval_time: 6m}
      - alertname: ProofledgerObjectsDamaged
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: critical}
            exp_annotations:
              summary: The holder at a cannot replace a missing or damaged object.
      - {alertname: ProofledgerObjectsDamaged, eval_time: 6m}
      - {alertname: ProofledgerObjectHeadsConflict, eval_time: 2m}
      - alertname: ProofledgerObjectHeadsConflict
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: proofledger, instance: a, severity: critical}
            exp_annotations:
              summary: An object store of a has a head that makes a download fail.
