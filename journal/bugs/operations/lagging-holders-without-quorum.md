# `diagnose` reported holders as lagging that only awaited the validators

**Found by** a model tester of the disks, after a restart of all nodes without enough holders.

**Cause.** A restarted holder counts as caught up only once a quorum of validators has answered it.
[An earlier fix](advice-after-restart-without-holders.md) allowed for that only in `custody_short`.

**Fix.** During a stall without a quorum, `holders_lagging` is omitted if every holder that it names reports the last final block.

**Test.** `test_holders_that_await_the_validators_after_a_restart_are_no_custody_shortage`.
