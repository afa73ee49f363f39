# The shipped monitoring files raised a permanent critical alert

Found by a model reviewer of 0.3.0, with a real Prometheus.

**Symptom.** `ProofledgerProducersUnreachable` fired on a healthy cluster.

**Cause.** The rule expects the finality age from every job named `proofledger…`. The example's second job scrapes only `/metrics/validators`.

**Fix.** The rule omits jobs whose name ends in `-validators`.

**Test.** A case of `monitoring/alerts_test.yml` with both jobs, which fired the alert without the fix. The reviewer's script passes.
