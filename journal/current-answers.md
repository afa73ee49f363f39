# Current and permanent answers

## Problem

Recorded histories showed three kinds of wrong answer at `f0f3f5e`.

- A producer that was paused for 12 s refused 15 of 15 requests about paid transfers with a permanent `unknown_sender`,
  `wrong_key` or `unknown_account`, served an old balance, and stayed ready with no peer. Readiness compared the
  producer's height with the highest one that it had heard of, and an isolated node hears of none.
- A transaction that was refused as permanently `expired` paid later. Admission judged the executed state, whose tail was dropped.
- A submission that timed out said `pending` at a finalized height that covered it. The height was read at the timeout,
  and the receipt was still in a job.

## Knowing that a state is current

The options were compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| The age of the last final block or heartbeat, by arrival | After a pause, old messages arrive from the socket buffers and look new. |
| The age of the last block, by its timestamp | One wrong clock takes a producer out, and a halted chain answers nothing. |
| A block or a vote for each read | Exact, but a read takes as long as finality: 45 s behind a proving backlog, forever in a halt. |
| A lease alone | Bounds staleness by the lease. A producer that lags by 0.5 s still says `wrong_key` to a client that holds the rotation's receipt. |
| **Numbered probes to the holders: one after each request, and one every 100 ms for readiness** | Chosen. A read costs one round trip between producers, and depends on no clock. |

Holders that report a higher height count as silent, so a liar cannot make others unready. The confirming holders must be
at least half, and the others too few for a custody certificate. A strict majority would make two survivors of four refuse
every balance. The price of a half: if the other half has the validators, it can finalize the tail that already had custody,
and this half then shows those blocks as pending. A holder that lies about a low height can also complete a half. A
custom custody policy can keep a chain alive on under half of the holders, so holders that satisfy the policy and have all
been overtaken since they answered confirm too.

On loopback, at a load average near 70, the median of 300 sequential `GET /v1/accounts/ID` rose from 0.8 and 3.0 ms to between
4.1 and 4.6 ms. That request makes two queries, and probes are at least 2 ms apart. Valid submissions wait for no probe.
`transfer` reported an unknown wallet in 0.03 to 0.16 s, and a wrong key in 0.07 s.

## Half of the holders of an ended epoch

Seed 40293 at `da04577` served an account at height 197 after three of five holders had finalized 222. The check was right.
A hand-over at height 220 had added the fifth holder. Two slowed producers still ran the previous epoch, in which they were
two of four, so they confirmed each other. The other two could not have custody in that epoch, but they could in the next.

Now exactly half does not confirm while a connected holder's status has a later epoch. The seed passes with that change on
its commit, and `StaleEpochTest` fails without it. Two options were rejected by argument. Refusing every read on such a
status would let one faulty holder make all others unready. Relying on the stored hand-over would leave the fault for as
long as a slow disk takes to store it.

The epoch in a status is not verified. So with one of four holders down, another that reports a false epoch and confirms
no probe makes the last two unready. Holders of an ended epoch can still confirm a stale state in two cases: they are
exactly half and have no status of the later epoch, or they were over half and the change has made them a minority.

Seed 40204 of the same run was a defect of the fault `order-oversized-batch`, which dropped an `EpochStatus` and reported
success. The peers then ignored that producer's consensus messages. See [faulty-member.md](faulty-member.md).

## Permanence

A refusal is evaluated on the executed state, as before. If the final state does not show the same reason, the answer is
`awaiting_finality`. Ordering such a transaction and letting a block decide would spend proving on skipped transactions.
Reusing `not_ready` would make the client throttle a healthy producer for one transaction.

No height makes `wrong_key` or an unknown account permanent, since the next block may rotate or open. They are marked
retryable. Clients still report them at once, after two producers agree, because each has confirmed its state first.

## The height of a timed-out submission

Reporting the height at which the request arrived is wrong for a duplicate whose look-up is slow. So the response checks
each open row against the final state, waits up to 200 ms for the receipts of final ones, and refuses the remainder as
`not_ready`. The same pass withdraws the pending outcome of a dropped block.
