# A copy that ended between a recovery's lock and its start paid the wrong owner

**Found by** a model tester of branches.

**Symptom.** A recovery kept an abandoned opening and retired its wallet. A second restore used a `download` that had the kept block's new certificate, but not the
start. The second recovery took the wallet as final, and a payment to the lost chain's owner of that address reached another.

**Cause.** Kept blocks are certified before the start, and were shipped at once. `download --height` could also end there.

**Fix.** No copy has its last certificate between the lock and a start that retires wallets:

- While a start is pending, a holder ships nothing above its lock. The feed of replicas already announced nothing then.
- Afterwards the shipper writes no head in that range. Waiting for the start alone was not enough, because a step has 64 blocks and a recovery keeps up to 16,000.
- `download` fails with `height_splits_recovery` if the stores show such a start above its last certificate.

**Tests.** `KeptBlocksTest`.

**Cost.** Kept blocks reach the stores later. With `--height`, the command reads all runs.

**Not covered.** A replica whose link breaks while it fetches the kept blocks, and a shipping holder that missed the recovery and catches up through that range, at the
moment when every disk is lost. A head that version 0.3.0 wrote in that range cannot be recognized.
A [later fix](../consensus/kept-blocks-without-their-start.md) makes the next recovery retire those wallets whatever the copy holds, for blocks of rules version 4.
