# `diagnose` said `healthy` after a holder's replacement, although blocks were lost

**Found by** a model tester of the operator's tools. No holder had a range of final blocks. For about 2 s after a replaced holder passed
`/readyz`, `diagnose` reported `healthy`, in 8 of 8 replacements. `/v1/diagnosis`, `copies_low` and the metrics use the same counts.

**Cause.** `HolderMonitor` counted copies up to its own finalized height of 1 to 2 s ago, to allow for the delay of heartbeats. That sample
predated the snapshot load, so the range was empty.

**Fix.** The range also includes every height that this holder, and the heartbeat of each live holder that has caught up, shows as final.

**Tests.** `ReplacedHolderCountsALostBlockAsSoonAsItIsReady` and `ReplacedHolderCountsUnderReplicatedBlocksAsSoonAsItServes`.

**Cost.** None.
