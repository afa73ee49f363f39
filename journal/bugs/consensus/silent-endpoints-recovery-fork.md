# Silent endpoints kept a relay from stopping a recovery

**Found by** a model tester of the operator's tools.

**How it showed.** Only two relays knew the later epochs, and their `producer_endpoints` timed out. A recovery that was drafted without
`--status-urls` succeeded in epoch 0, and replaced final blocks.

**Cause.** A node dialled one bootstrap endpoint at a time, for 3 s each, so the survey ended before it reached a restored holder.

**Fix.** After 1 s without an answer, it dials all other endpoints in parallel, and keeps the first that answers. Endpoints that have answered
are left out of the next parallel dials, so a fast one cannot starve a slow one. A validator without an address includes the current holders
only in every third attempt, because thousands of them can be isolated at once.

**Tests.** `test_relays_with_unreachable_endpoints_stop_the_recovery`, with 200 silent endpoints, and
`ValidatorReachesTheOnlyRespondingHolderInItsThirdAttempt`.

**Cost.** Up to one connection for each endpoint in an attempt of 3 s, only while the dialled endpoint is silent.

**Limit.** A node that can reach no holder at all is seen only through `--status-urls`.
