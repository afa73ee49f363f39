# The upgrade check from 0.1.0 failed once

**Found by** the maintainers at `b314fc2`, at a load average of about 150 on 32 cores. The failed assertion's text was not kept.

**What is known.** The upgraded chain finalized. The balances show that the check ended before it resubmitted the skipped transfers, so
while it compared the receipts or sent the conflicts. On the kept data, all four archives then served the same 29,140 outcomes, every
used nonce was refused, and the interrupted payout paid only its remaining rows. A second run passed, as did the check from 0.2.0.

**Open.** The cause is unknown. The check also fails on a retryable refusal, which that load could cause.

At `d67ebffe`, both cases passed from both releases, on a loaded machine.
