# A long `batch_interval_ms` stopped payments

**Found by** a model tester of the operator's tools.

**How it showed.** With one day, each producer accepted one transfer, later ones timed out, and `diagnose` said `healthy`.

**Cause.** The setting had only the general limit of durations.

**Fix.** A value above 5,000 selects 5,000, with a warning. A refusal would reject configurations that released manuals allow.

**Test.** `test_long_batch_interval_does_not_stop_payments`.
