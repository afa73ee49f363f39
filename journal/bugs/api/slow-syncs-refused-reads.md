# With slow syncs, no read was answered while blocks finalized

**Found by** a model tester of the core. With syncs of 1.2 s in `headers/`, 0 of 80 reads were answered, and `transfer` failed. No release had this bug.

**Cause.** Since the [rollback fix](../consensus/rolled-back-disk-images.md), the state follows finality only after a release quorum has synced the certificate. That took
the running sync and the next, each of three files in series. A read waits until the state reaches the holders' final heights, but for at most 2 s.

**Fix.** What a read covers and what a receipt waits for are unchanged.

1. If the reports confirm a probe for a height that lacks only the sync, the read waits for that height: up to 60 s, while the holder keeps up with the others.
2. The three files are synced in parallel. All were written before, so their order never protected anything.
3. Blocks that lack only the sync no longer count towards the 100 after which a holder is replaying and refuses reads. This has no test of its own.

**Rejected.** Holders could report their released heights, and reads would not wait. A read would then omit blocks that validators show as final, even
[without a lying leader](validator-ahead-of-reads.md).

**Tests.** `ReadsAwaitSlowSyncsOfFinalityCertificates`, and the mutation `read-deferred-probe`. The tester's script, with a request timeout of 20 s instead of its 4 s:

| Slow syncs | Account reads answered | Duration of a read | `transfer` |
|---|---|---|---|
| 1.2 s, `headers/` | 45 of 45 | 3.9 to 4.6 s | 8.2 s |
| 3 s, `headers/` | 20 of 20 | 10.2 to 12.9 s | 16.7 s |
| 3 s, all files | 270 of 270 | Up to 7 s | 27.3 s |

**Cost.** Two more threads on a holder. A query takes about two syncs, and `GET /v1/accounts/ID` makes two queries, so 8 of 45 met the script's own 4 s.

**Open.** Slower syncs outlast the clients' timeouts. `ReadMeetsTheQueryTimeoutDespiteVerySlowSyncs` is expected to fail.
