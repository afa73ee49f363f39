# An example configuration. List the HTTP address of every producer, archive, replica, prover and aggregator, and of
# your own validators.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: proofledger
    static_configs:
      - targets: ["192.0.2.11:7001", "192.0.2.12:7003"]
  # Three series for each validator, so one or two holders suffice.
  - job_name: proofledger-validators
    metrics_path: /metrics/validators
    scrape_interval: 1m
    static_configs:
      - targets: ["192.0.2.11:7001"]
