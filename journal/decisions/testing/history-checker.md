# The history checker, and what it found

> Later: The [reference deployment](../../measurements/reference-deployment.md) found why a proposal carried only four blocks. [Overlapping faults](overlapping-faults.md) lists what these checks missed.

## Problem

The simulator, the audit and the load generator link the system's own encoders and state transition, so a mistake in those is
invisible to them. None of them asks whether an answer was stale, and the simulator does not run the real sockets, files or RocksDB.

## Decisions

| Question | Choice | Alternative, and why it lost |
|---|---|---|
| How to order operations | Replay the receipts by height and index | A linearizability search. Receipts state the order and prove it, so there is nothing to search. |
| Which accounts to model | Eight wallets for each recorder, opened at its start | All accounts: the model would need every receipt of the background load. |
| What "nothing finalizes without a quorum" means | No block ordered, and no transaction signed, after the fault began | A frozen height after a grace period. Earlier votes may complete a certificate at any later time, so any period is a guess. |
| When to verify | Offline | In the recorder: the check of a five-minute history takes about 180 core-seconds, with about 3,000 certificates, and would distort the recorded times. |
| Block availability | Read every block from every holder over the binary protocol, and hash it | Trust `audit`: it needs only one good copy. |

The checker was written from the docs, and its first run verified every proof. Three things were undocumented and had to be read
from the source: the derivation of development keys, the block descriptor's layout, and the block query's encoding. They are in the
docs now.

## Runs

One 32-core virtual machine with a load average of 50 to 100 from other work. Unless stated: 4 producers, 2 provers, 9 validators,
the `dev` profile, no link emulation, and 300 s.

| Seed | Commit | Setting | Episodes | Nonces | Result |
|---|---|---|---|---|---|
| 1 | `bcb1709` | 1,000 transfers/s | 45 | 6,759 | A false `freshness` violation; passes with the corrected check |
| 2 | `bcb1709` | 1,000/s | 45 | 6,773 | Passed; 4 pending results were dropped |
| 3 | `9166d32` | 3,000/s | 36 | 6,726 | A `recovery` violation: a producer exited on a corrupt index |
| 4 | `9166d32` | Disk faults and mass restarts, 200 s of background load | 32 | 5,685 | Passed |
| 3 | `9d08be6` | 3,000/s | 44 | 6,645 | Passed |
| 6 | `9d08be6` | 7 producers, 21 validators on home links, `reference` | 6 | 640 | **Finality stopped permanently** |
| 7 | `9d08be6` | Disk faults and mass restarts, with 20 second kills during recovery | 30 | 3,810 | Passed |
| 6 | `0ade8c3` | The stalled run's setting, 230 s | 27 | 3,388 | Passed |

No run had a wrong outcome, balance or header. Dropped pending results were rare: 4 of 3,949 in the second run, 7 in the stalled
one, and none in the others, because a result is pending only once its block has custody.

### A view-change livelock on home links

The leader was killed while the validators were down. After they returned, the producers went through ten views a second for the
remaining 280 s, each time with "it does not order a lane", and certified none. This reproduced it on `2162ad4` at the first attempt:

```sh
make check-history OPTIONS='--link-profile home --validators 6 --seconds 20 --rate 10 --bench-rate 200 --seed 1
  --timeout-seconds 20 --faults kill:leader+pause:validator-third'
```

The cause, from the logs and the source:

1. `OrderingService` replaces its `LeaderMonitor` only in `start_view()`, when a view is certified. Until then the monitor of the
   dead leader stays, and reports a stalled lane from 1.2 s on.
2. `Pacemaker::find_suspicion()` applies that report to whichever view is current, certified or not, once it is 100 ms old, and
   without backoff.
3. A Join takes longer than 100 ms over home links, so each view ends before its certificate. On loopback it takes less, which is
   why the other runs, with many such episodes, recovered.

The stale monitor also keeps forwarding batches to the old leader, which received 11.5 GB in those 280 s. On home links, a killed,
paused or withholding leader alone did not cause the livelock (four episodes).

`755f622`, written independently at the same time, ignores the report until the pipeline knows the current view. With it, the command
above and the stalled run's schedule pass. It does not touch the forwarding, whose interval was later changed from 0.3 s to a quarter of
the batch's waiting time, at most 10 s.

### A backlog drains slowly on home links (open)

In the last run, finality was 8 s behind ordering at one point. It advanced in steps of four blocks, about 23 blocks a second, while
the leader orders up to 20. A proposal has at most four proofs, so the block proofs were probably not merged; that is unconfirmed.
In the same run, finality resumed 9 s after the end of a 4 s outage of all nodes, which includes starting 31 processes in sequence.

### A corrupt index stops a producer

After bit flips in its index, a producer started, became ready, and exited when it read the damaged table. That is documented, and
the next start repaired it, but a cluster has no service manager, so it stays down. The injector was then waiting for that
producer's blocks and did not restart it; it now does. A later run with the same seed did not hit the exit.

The producer now discards the index and keeps running ([simulator.md](simulator.md)), and the checker reports every exit.

### Receipts grow after a catch-up

A holder that fetches headers gets one certificate for up to 512 of them, and its receipts for those heights then carry every
header up to that certificate. In the first run, the median look-up had 78 headers at one holder and 1 at the others; the longest
had 512. The history reached 1.5 GB, so it now stores each header once: 180 MB.

### A wrong guess in the checker

The first `freshness` check kept one floor for each node. A leader that resumed after a pause served header 2,142 and then answered
a look-up at height 2,078. Both answers were true and named their height, and nothing promises that a holder has executed every
header that it serves. The check now has one floor for headers and one for state. Each must be monotonic, and both must cover what
was final before a restart. Five tests pin this.

## Finality gaps

Episodes with a single fault in the four random runs without link emulation.

| Fault | Episodes | Longest gap, ms |
|---|---|---|
| Leader killed, also with a damaged disk | 8 | 108 to 522 |
| Leader paused | 4 | 609 to 664 |
| Leader forges, withholds or equivocates | 10 | 123 to 389 |
| Both relays killed | 1 | 326 |
| Both relays paused for 7 s | 1 | 2,085 |
| All nodes killed | 4 | 2,000 to 2,900 beyond the outage, which includes starting 15 processes one after another |

## Second round: epochs and the HTTP API

The promises were listed again from the project's goals and the docs, without the source. The checker then knew only epoch 0 and single
submissions, and its local cluster had no tokens.

| Promise that had no check | Now | Still only in other tests |
|---|---|---|
| Only governance changes the membership; receipts verify from the genesis; a revoked prover proves nothing | `membership`, and epochs in `evidence`, `validity` and the halt checks | Pinned checkpoints; a new holder has the data before it attests; policy changes |
| Statuses, batches, statements, the stream | `statuses`, `statements`, `stream`; each batch row goes through the existing checks | `time_ambiguous` |
| Tokens | `access` | Revocation, expiry, quotas, plain HTTP from another machine |
| Pruning, backup | `retention`, and the fault `restore-backup` | The restore of every holder; custody challenges |
| Payout files | `payouts` | Amendments and retries of failed rows |

| Question | Choice | Alternative, and why it lost |
|---|---|---|
| Who signs changes | The checker, from the docs | Only the commands: they refuse to build a forbidden change, and share the system's encoder. `join` uses them as well. |
| A change from elsewhere | Verify the signatures in its block's outcomes | Trust the hand-over: it shows that validators agreed, and not that governance did. |
| Which membership a halt check uses | That of the reported block's epoch | That at the fault's start: a change may finalize during the fault. |
| The whole stream at peak | Sample it, and hash each complete block to its outcome root | Record it: 150,000 entries a second |

The aggregate key is now the sum of all keys minus the absent ones. With 4,000 validators and 1,280 absent, a certificate takes 90 ms
of CPU, after 7.6 s in each thread to decompress the keys.

The first run verified every hand-over. Two facts were guessed, and then confirmed with a cluster's files: a node's key file and
`governance.key` hold the Ed25519 seed itself.

### Runs

The same machine at a load average of 30 to 45, with tokens and TLS. *Boundary* is a fixed list of 16 changes, each with a kill, pause,
lost disk or liar within 200 ms.

| Seed | Commit | Setting | Episodes | Hand-overs | Nonces | Result |
|---|---|---|---|---|---|---|
| 2 | `b7dac5a` | Random, 300 s | 43 | 10 | 6,654 | 404 from non-members; a false `statements` violation |
| 3 | `b7dac5a` | Random, 4 archives, pruning | 13 | 5 | 1,827 | Two wrong answers about pruned data; the same false violation |
| 4 | `221bc76` | Joins and graceful stops | 8 | 10 | 568 | 404 from non-members |
| 5 | `3e9db08` | Boundary, twice | 32 | 36 | 2,848 | The same; a false `evidence` violation; two slow recoveries |
| 6 | `3e9db08` | Boundary; 7 producers, 21 validators on home links | 16 | 18 | 1,792 | 404 from non-members |
| 7 | `dbf9810` | Random, 4 archives, pruning | 10 | | | The two answers about pruned data |
| 8 | `dbf9810` | Boundary, and a removal | 17 | 20 | 1,237 | Passed |
| 9 | `1c7a459` | Random, 330 s | 46 | 18 | 3,071 | Passed |
| 7 | `a7ed9f7` | Random, 4 archives, pruning | 23 | 9 | 1,344 | Passed |

No run had a wrong outcome, balance, header, statement or stream entry, applied a forbidden change, or showed data to a wrong token. A
change with a killed or paused leader, and nothing else, had a gap of 0.16 to 1.15 s in seeds 4 and 5; on home links, 0.68 and 1.01 s.

### Faults of the system

- **A node outside the membership answered 404.** A removed producer had no client endpoints, so an account query got the status that
  means "unknown account", marked as not retryable. A removed validator denied headers that it had reported as final. `688e7cd` answers
  `not_ready`.
- **Pruned data was misreported.** A block query got `unavailable`, which means "being repaired", so a client would retry for ever. A
  resubmission got `pruned` without the archives' addresses. `a7ed9f7` corrects both.
- **Recovery waits for the backed-off timeout (open).** After a third of the stake restarts, it votes again only after a view change.
  In seed 5, earlier outages had doubled the progress timeout to 8 s, and then to 16 s, and hand-overs did not reset it. Finality
  resumed about 9 s and 14 s after the last node was back.

### Wrong guesses in the checker

- A statement's first block was required to reach `from_time`. While finality is stalled before that time, the range is empty and
  open, and begins at the first height that is not final, whose timestamp may be earlier. Only that case is exempt now.
- Hand-overs were verified in the order of their arrival. If only lying producers had served one so far, its successors seemed to
  have no predecessor. They are now verified in epoch order.
