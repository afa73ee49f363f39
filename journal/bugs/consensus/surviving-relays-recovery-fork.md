# Relays of a later epoch delivered their hand-overs too late for a recovery

**Found by** a model tester of the operator's tools.

**How it showed.** Only two relays' disks survived, and the holders were restored from before four replacements. In 3 of 6 runs, a default
draft ended before a hand-over arrived, and a nonce got two receipts.

**Cause.** The relays had a link to each other, so each dialled one endpoint every 15 s, and only holders of its own epoch.

**Fix.** A relay without finality and without a link to a holder dials one endpoint after another. Every second attempt goes to a configured
endpoint or to the address of a former holder, of any epoch. Other validators keep their rate, because thousands of them would overload the holders in
every halt; they deliver through their relays, or dial when they have no link.

**Test.** `test_surviving_relays.py`, with four and with all five holders replaced.

**Cost.** A start reads all hand-overs once more.

**Limit.** Attempts were sequential, so [silent addresses](silent-endpoints-recovery-fork.md) could still outlast the survey.
