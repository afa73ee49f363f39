# A key recovery's due time preceded its request

Found by a model tester of rules version 4, before its release.

**Symptom.** After a pause of two hours, `wallet recovery show` gave a wallet's own token a due time two hours before the request. A replica's status lacked the offset that its explorer adds.

**Cause.** `due_time_ms` is active time, which lacks every pause since the genesis. The command read the pauses from a block, which needs a token for all wallets, and only holders reported them.

**Fix.** Without the block, the command adds the delay to the timestamp of the request's verified header. Replicas report `recovery_time_offset_ms`.

**Test.** `RecoveryDueTimeTest` in `test_controls.py` failed without the command's fix. It also checks the replica's status.

**Cost.** Two header queries. That date omits the margin and later pauses, so it is early. It is late only if the clocks were set back since the request, by less than the time that has passed.

**What remains.** The commands of 0.3 show `due_time_ms` unchanged. [A restarted replica](restarted-replica-reported-no-pauses.md) and [the SDK](../sdk/recovery-due-time-lacked-pauses.md) were fixed later.
