# `diagnose` said `healthy` after a loss of stake

**Found by.** A model reviewer suspected it. With two of four validators killed, the command said `healthy`.

**Cause.** A status describes the past. Missing votes show 3 s after a ballot, and a stall after `--stall-seconds`.

**Fix.** The command repeats its diagnosis until it has a finding, or a block that was ordered after its start is final. `/v1/diagnosis`
cannot wait, and still shows the loss only with the missing votes.

**Test.** `test_ledger_is_not_healthy_just_after_a_loss_of_stake`. `test_long_idle_interval_is_not_a_stall` requires `healthy` again.

**Cost.** On an idle chain, the command takes up to one idle block interval longer.
