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

Holders that report a higher height count as silent, so a liar cannot make others unready. The first rule asked half of the
holders for their final heights. It was a heuristic, and [quorum intersection](#quorum-intersection) has replaced it.

On loopback, at a load average near 70, the median of 300 sequential `GET /v1/accounts/ID` rose from 0.8 and 3.0 ms to between
4.1 and 4.6 ms. That request makes two queries, and probes are at least 2 ms apart. Valid submissions wait for no probe.
`transfer` reported an unknown wallet in 0.03 to 0.16 s, and a wrong key in 0.07 s.

## Half of the holders of an ended epoch

Seed 40293 at `da04577` served an account at height 197 after three of five holders had finalized 222. The check was right.
A hand-over at height 220 had added the fifth holder. Two slowed producers still ran the previous epoch, in which they were
two of four, so they confirmed each other. The other two could not have custody in that epoch, but they could in the next.

The first patch refused exactly half while a connected holder announced a later epoch. It left the holders that had no such
status, and those that were over half of the old epoch.

Seed 40204 of the same run was a defect of the fault `order-oversized-batch`, which dropped an `EpochStatus` and reported
success. The peers then ignored that producer's consensus messages. See [faulty-member.md](../faults/faulty-member.md).

## Quorum intersection

No quorum of reported *final* heights is enough: a leader can give a receipt and be cut off before any other holder has the
certificate. The quorum must know of a block before its receipt exists. Only the last option was built.

| Option | Verdict |
|---|---|
| Report the highest attested height, since every final block has custody | Covers even a lying leader's receipts. But each read waits for the whole tail: 45 s behind a backlog, forever in a halt, and `pending` could never be served. With 8 signers of 16 and 5 liars it needs 14 reports, so no failure domain may be down. |
| Ask the validators | Exact, but a read costs a vote round of 4,000 nodes, and fails in a halt. |
| Hold a receipt until a quorum has its certificate | Adds a hop between producers to every submission. |
| Report the highest proposed height | No cost for submissions, but each read waits for a vote round, and forever if validators halt with a proposal open. |
| **Grant proposed heights to each live holder, and report the grants by holder** | Chosen. A holder that answers the probe speaks for itself, so only grants to a silent one are awaited. |

With n holders and f = (n - 1) / 3, a holder releases a height after W = (n + f) / 2 + 1 grants, and a read needs
R = n + f + 1 - W reports. Let an honest holder J release height h before a probe of a reader in epoch e. The reader has reached
the base of e, which covers earlier epochs.

1. If J's report counts, the reader has reached J's final height, which is at least h.
2. Otherwise, if J released h in e, the R holders that deny such a grant to J share f + 1 with J's W grantors. One is honest,
   and reports at least h, as its grant or as its final height.
3. If J released h in a later epoch, the last block of e has a custody certificate of q signers. A holder reports the highest
   attested block with a membership change, so an honest signer counts only once the reader has finalized that block and left e.
   The two sets share R + q - n holders.

Grants are not stored. A restarted holder, with any disk, reports nothing until its restart challenge is confirmed by a certificate
ranked above every proposal that its last process saw. A grant therefore names its proposal's rank, and counts only for
certificates up to it. Pauses do not matter, because no step uses a clock: the 500 ms after which a silent holder gets no more
grants only bound the wait.

Under the first rule, four cases of `CurrentReadTest` served a stale height: the half split, the isolated leader, the liar and the
ended epoch. With the simulator's floor raised from the majority's height to any honest holder's, 3 of 40 seeds failed; with the new
rule, 0 of 160. In the simulator, with links of 9 to 11 ms and 200 transfers a second, the median of 100 receipts was 144 ms with
4 holders and 148 ms with 16. Removing the wait for grants changed neither these nor the maxima.

What remains, and what it costs:

- A lying leader can finalize attested blocks with the validators alone, and hand out receipts. To honest holders that looks like a
  proving backlog, so only the first two options cover it.
- Step 3 tolerates f liars up to 7 holders, but 2 of 16; `signer_count_min = 11` makes it 5. Grants of the old epoch cannot
  replace it: removed holders have no links, and a new holder may start long after. A signer that restarts before the block is
  proposed forgets the height until it attests again.
- Receipts need 11 of 16 holders, where custody needs 8. Releasing with 8 would need 14 reports, or tolerate 3 liars with 12.
- Two survivors of four refuse reads: they cannot tell a crash of the others from a partition.
- If a holder goes silent with a proposal open and finality halts too, reads are refused until either ends. The same holds for a
  halt with an attested membership change. Readiness uses final heights only, so submissions are still admitted.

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
