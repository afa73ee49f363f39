# Many workers of a custom store almost stopped paying

**Found by.** A model tester of the payouts. The [fix for invisible restores](sdk-invisible-restore.md) caused it, so no release has it.

**Symptom.** With 28 workers on a store without `detectsRestores` and no fault, 47 of 61 calls failed, mostly with `store_outdated`.

**Cause.** All workers claimed windows at once, and a loser retried immediately. Each winner was fenced before it had assigned a nonce, and everybody imported those fences.

**Fix.** Such workers queue for a ticket lock in the store, and hold it from the claim to the end of the fence. The lock is advisory, so safety still rests on the fences alone.
Waiters store their new keys, and the holder assigns nonces to them too, as if it had been asked for the same keys. So one turn serves the whole queue.
A holder sends heartbeats for up to 15 s, and the first live waiter takes over after 2 s without one. A timeout in the queue is `store_contended`.

**Test.** `restored-stores.test.ts`: "28 workers that take turns". Without the fix it sent 665 claims for 56 payments. `restore-during-commit.test.ts` now also runs without `detectsRestores`.

**Failed attempt.** The lock alone. At a load average of about 170, a turn took about 7 s, and 41 of 60 calls timed out. With delegation, at 60 to 100, all 2,375 calls succeeded, with a median of 1.2 s.

**Cost.** Up to four more commits for each queued batch, and one more record for it and for each of its keys. Waiters poll the store. A key that has lost a nonce needs a turn of its own.
