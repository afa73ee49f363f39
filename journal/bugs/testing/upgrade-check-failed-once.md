# The upgrade check from 0.1.0 failed once

**Found** at `b314fc2`, at a load average of about 150 on 32 cores. The failed assertion's text was not kept.
The balances showed that the check had ended while it compared the receipts or sent the conflicts, and the kept data was right.

**Seen again** by a model tester at `12921044`, from 0.1.0 and in that phase: `'cancelled' != 'applied'`.

**Cause.** The check was wrong. It saves every 700th receipt or so, and the load shifts which ones those are. This sample had a
`cancel_nonces` of an old payout. Its outcome in the stream is `applied`, while `receipt verify` and `wallet status` report the nonce as `cancelled`,
as documented. The first failure fits that cause, but its text is gone, so that is not certain.

**Fix.** The check expects `cancelled` there, and always samples a cancellation.
