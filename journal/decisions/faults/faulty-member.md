# What one member can fill or replay

> Later: One [recovery](../consensus/halt-recovery.md#ordered-blocks) now suffices after a withheld ordered block. Members now [share the protocol thread](../../bugs/load/member-occupies-protocol-thread.md).

An independent review of `f0f3f5e` showed four ways in which one member stops or disturbs the chain. I then asked three questions of
the tables, queues and signed messages of ordering, custody, proving, consensus and the overlay: can one member fill it, keep it full
after losing the lead, or replay it in another context? The client server, snapshot transfer, backfill and the exchange of hand-overs
and old headers are in [the second review](../../reviews/second-review.md). A row that names no test or fault rests on reading the code.

A quota for each sender is not enough if the leader decides what honest senders send. Attestations, leases and proofs all had that flaw.

## Changed

| Table or queue | Flaw | Now | Test or fault |
|---|---|---|---|
| Attestations | Private forks kept honest holders' quotas full | [One chain for each holder](../ordering/custody.md) | `order-private-forks` |
| Custody certificates | Own ones had no limit, and a full table refused relayed ones | At 32,768, those off the chain go | None reaches the limit |
| Prover threads | One job took up to 65 s under `reference`, and turns counted jobs, not time | The profile's segment size is a limit; threads are shared by running jobs, 16 to 1 for the home | `send-oversized-jobs`, `flood-jobs` |
| Lease table and a lessee's tasks | **New.** Leases that end beyond their block never retired. They filled every window, and the chain was still halted 61 s after the leader had crashed. | At a view change, unstarted tasks and the leases of overcommitted producers go; the rest expires | `flood-leases` |
| Proof pool, 32 MiB for each source | **New.** Proofs of a leader's forks filled honest lessees' quotas until finality reached their height | A full source loses its proofs of unexecuted blocks | `ProofsOfForksDoNotKeepTheQuotaOfTheirSenderFull` |
| Queues that check batches and proofs | **New.** First in, first out, so honest messages waited behind 128 MiB or 32 MiB of one sender | Round-robin, 32 jobs a turn | `FairJobQueueTest` |
| Batch pool | **New.** It counted transactions, so one holder could store 262,144 membership changes of 64 KiB | 256 changes for each holder | `BatchExchangeTest` |
| Evidence of an invalid batch | A batch of over 1,024 transactions fit a block but not evidence, so honest producers disconnected each other | Any size; it names the one transaction to verify | `order-oversized-batch` |
| Scan of block timestamps | **New.** Each block of a fork caused a scan of all of it. One random scenario had not ended after 200 s of CPU. | It resumes at the last accepted block; that scenario takes 20 s | `order-private-forks` |
| Proposal, heartbeat | Bound no epoch | Bind it, and the evidence file names it | `replay-earlier-epoch` |

Options that I did not build:

- Refusing oversized batches in blocks. A stored final block may contain one.
- Verifying all of an oversized batch as evidence. One message would cost 65,536 verifications.
- Requiring a signed lease for each job. The leader itself could still flood, and provers would have to follow views.
- Sharing a prover by estimated cost. Running jobs need no estimate that a sender could falsify.
- Dropping all leases at a view change. Under `stark` that repeats minutes of proving.

With real processes, `reference`, two provers of one thread and a load average near 90, two transfers each took 216 and 235 ms under
`send-oversized-jobs`, and 304 and 364 ms under `flood-jobs`, against 176 to 248 ms without a fault. The review had seen timeouts. The
size limit is the gain: the `flood-jobs` scenario passed before too, and I did not measure the shares by themselves.

## A temporary silence that did not end

In 3 of about 15,000 random scenarios at `1bac80a` (seeds 1073051, 1084162 and 1087385), one producer never finalized a block of a new
epoch. It reported `degraded`, so I first suspected the degradation monitor; that was an effect. In each, the producer itself ran
`order-oversized-batch` and started the epoch during its silence. The fault dropped its `EpochStatus` and reported success. A status is
sent once for each link and epoch, so the peers kept the old epoch for it and exchanged no consensus messages with it. Honest nodes
were unaffected.

The fault was wrong, and neither the product nor the check: a transport reports a dropped message or closes the link. That fault and
`order-private-forks` still send nothing, but now report failure on the membership channel, which exercises the tracker's retry. The three
seeds pass at `1bac80a` with that change alone, and `ProducerThatIsSilentDuringAHandoverRejoins` times out without it. Repeating the
status periodically would add traffic on every link only to help a node that drops its own messages.

At that commit, 35 seeds of this run and its continuation timed out on receipts. All were halts in which validators refused proposals with
`lock_not_extended`. To test [the fixes](../consensus/overlap.md) without shifting the schedules, I enabled them only after 30 s of virtual time.

| Seeds | Example | The halt ended with |
|---|---|---|
| 18 | 1069096 | Merging inherited proofs before a view's second round |
| 14 | 1101178 | Also attesting a locked block whose timestamp is in the future |
| 3 | 2087032 | A second recovery, which drops a withheld ordered block |

The simulated operator at first examined only the order tip. In seed 2087032 an honest holder had the tip, and its parent was withheld.

## Unchanged

| Table or queue | Bound | One member can |
|---|---|---|
| Block tree | 16,384 entries off the chain, then all of those go | As leader, cause refetches |
| Downloads, certified forks | 32 of the chain; 8 of forks, which need a valid certificate | Delay by one request timeout |
| Block requests | 32 for each holder, and the send queue | Fill its own quota |
| Peer statuses, announced heads, view requests, stored evidence | One for each slot | Overwrite its own |
| Recent final batch hashes | 65,536, oldest first | Have an old batch ordered again; nonces skip it |
| Prover queues | 128 MiB for each producer; cleared with the link | Fill its own |
| Merged proofs | 64, the leader's own | Nothing |
| Proposal pool | 8; cleared with the view | As leader, stall its own view |
| Early proposals and votes | A few for each peer, oldest first | Evict its own |
| Join ballots | 4; each needs f + 1 view requests | As leader, evict its own attempts |
| Header cache | Cleared when full | As leader, cause refetches |
| Verified and challenge certificates | 32 and 8; each needs a quorum | Nothing |
| Certificate checks, sync and header requests | 200 a second for each peer; a ban of 5 s after an invalid one | Use its own rate |
| Vote parts and claims | A quota for each sender, which supersedes only its own; closed with the ballot | Cause one bisection or one failed provisional sum |
| Restart challenges and their roots | A quota for each sender; overdue ones bypass it | Fill its own |
| Fallback and direct subscribers | One slot for each key; fallbacks are evicted after 10 s | Hold one slot |
| View numbers | 4,096 a second above a certified one | Cause a bounded skip |

| Signed message | Binds | Replay |
|---|---|---|
| Vote, quorum certificate | Chain, epoch, rank, tip, justify | Stale ranks are ignored. An earlier epoch's counts only up to its last block. |
| Join, Join request, view certificate | Chain, epoch, view, base, incarnation; the request also its attempt | Stale views and attempts are ignored |
| View request | Chain, epoch, view | A withdrawn one still lets a faulty candidate start its own view at or below it, once |
| Attestation | Chain, epoch, block | An honest leader takes it only from its signer. A faulty leader can use an old one. |
| Batch | Chain, lane position, transactions | Valid across epochs by design; nonces skip repeats |
| Proof | Its context with the epoch, and both checkpoints | One from an invented state bans its sender |

## Open

- No rate limits the messages between holders, or from a producer to a prover. One producer can spend a peer's protocol thread on
  decoding, or on resends after each reconnect.
- A leader's abandoned forks stay in the append-only block log, up to [a limit for each view](abandoned-forks.md).
