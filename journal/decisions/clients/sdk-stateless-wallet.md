# The SDK's wallet keeps no state

**Problem.** The ledger deduplicated only nonces, so the SDK mapped keys to nonces in a store, and then had to guess what a copied, restored or
missing store had paid: claims, fences, turns, imports of the wallet's history, a search for deals. That was 25 files and a native dependency. Eight
known issues of double or wrong payments came from those guesses, and ten of timeouts from their queries. A start cost two more rounds of finality.

**Decision.** The ledger applies each key once, so the wallet signs attempt 0 and reads the receipt of whichever transaction used it.

| Question | Options | Choice |
|---|---|---|
| Look a key up before sending it? | A look-up saves the upload of a repeated batch, and could refuse a whole batch for one conflict, as 0.2.1 did. But it costs one query of the token's quota for each row, and a round trip for each new payment. | No look-up. A conflict is one row's result. A look-up follows only a refusal, so a read-only token or a rotated key can still repeat a call. |
| When may a failure be reported? | Always after a look-up; or with the id proof in the submission's response | The response's proof suffices only for the call's own transaction. For any other, it can be as old as the receipt, so the wallet looks the key up above a current head. |
| Should a cosigner's key be optional? | The format allows it. Without it, an exchange that both parties send applies twice. A default would let the sender choose the cosigner's id. | Required |
| Does an omitted reference equal another one? | Other programs sign zeros, another sender the hash of its own key, and old payouts a constant. Strict equality made these conflicts, although the money is the same. | An omitted reference matches zeros, and any of a cosigned or imported transaction. A stated one must be equal. |
| `retryFailed` after the call's own failure? | A loop would spend attempts while the cause lasts. | At most one new attempt in a call |
| `wallet.getStatus` of an unused key | 0.2.1 returned `undefined`, which meant that the store had never sent it. Without a store, another worker's transaction can be in flight. | `unknown`, so that no program reads it as non-payment |

**Measured** with `npm run bench -- workers`: 4 producers on loopback, 10 s a run, one worker and eight alternately, at a load average of 44 to 73 on 32 shared cores.
Each run's balance was checked.

| Calls at once in each worker | One worker, payments/s | Eight workers | Ratio | p99 of eight |
|---|---|---|---|---|
| 1 | 9.9, 9.9, 10.0 | 75.4, 76.1, 73.0 | 7.6, 7.7, 7.3 | 150 to 161 ms |
| 32 | 258, 241, 285 | 1,777, 1,840, 2,080 | 6.9, 7.6, 7.3 | 171 to 179 ms |

A process's first payment took 215 to 548 ms, against about 100 ms for later ones. It has one submission; the rest is two reads and the start of the BLS thread.

A batch of 30,000, with 0.2.1 and this version alternately on one cluster, at a load average of 31 to 41:

| Version | Seconds | CPU for each row, ms |
|---|---|---|
| 0.2.1, with `FileStore` | 9.9, 9.3, 6.4, 8.5 | 0.43, 0.43, 0.36, 0.43 |
| Stateless | 7.5, 6.6, 5.6, 8.7 | 0.35, 0.36, 0.32, 0.39 |

**What went wrong.**

- The look-up after a refusal first hid the refusal: if the producer answered no look-up either, the call reported `timeout`.
- A producer reports a failed key whose retry is pending without a receipt. The first version rejected that as invalid; the wallet now waits for the retry.
- Format 2 rows are larger. On the test's uplink of 1 Mbit/s, 4,096 rows in batches of 256 take 22.5 s instead of 16.9 s, and as one batch 81 s instead of 43 s (one run each).
  The first requests time out, and their bytes still occupy the link. A slow start would avoid that, but would need about nine rounds for 15,000 rows where finality takes over a second (calculated). It was not built.
