# When the client resends a transaction

## Problem

A transaction without a receipt may be lost (its producer died, paused, or accepted it and then dropped it) or merely
late (proving is behind, or a view change is under way). The two need opposite reactions. A lost transfer must be final
within 5 s. But with proving at half speed, 2.25 million transfers legitimately wait for up to 30 s, and every resend
costs a producer 81 µs of signature verification. Resending is always safe, because the nonce is the idempotency key.
The question is only what it costs.

## Options

1. **Fixed timeout.** Resend anything older than 1.5 s to the next producer.
2. **Retry budget.** The same, limited to 100 resends a second for each producer, plus failover from a producer that
   answers no status poll. Finagle bounds retries with a token bucket for the same reason
   (<https://finagle.github.io/blog/2016/02/08/retry-budgets/>).
3. **Budget and evidence from heights** (chosen). The client polls the executed and finalized heights every 250 ms and
   takes their medians. A transaction is lost once four later samples, each with a new executed height, are final.
   If its producer delivers nothing either, all of that producer's transactions move and it is avoided.
4. **Evidence from the client's own receipts**, in the manner of TCP's RACK, which infers loss from send times and
   acknowledgments (abstract of RFC 8985). This was the first plan, and was not built. After a resend, the receipt does
   not say which attempt succeeded. Crediting the resend makes slow finality look like the loss of everything sent in
   between. Crediting the first attempt gives no evidence once the client has stopped sending. Heights have neither
   problem, and they also work for a client with one transaction.

## Measurements

`ClientCore` in the simulator, with the four fake producers of `tests/client`, one seed. The load is 5,120 transactions a
second for 10 s, 51,200 in all. Options 1 and 2 were made by disabling the conditions in
`SubmissionSender::detect_losses`. Each cell has the resends and the highest latency.

| Scenario | 1. Fixed timeout | 2. Budget | 3. Budget and heights |
|---|---|---|---|
| Finality lags 10 s | 307,200; 10.1 s | 7,400; 10.1 s | 7,400; 10.1 s |
| Chain halted for 9 s | 130,560; 9.3 s | 3,200; 9.3 s | 3,200; 9.3 s |
| One producer answers polls and drops transactions | 13,088; 1.8 s | 13,088; 122.8 s | 4,360; 1.95 s |
| One producer paused | 2,048; 1.8 s | 2,048; 1.8 s | 2,048; 1.8 s |

The fixed timeout multiplies the load by seven exactly when the cluster is behind. The budget alone cures that, and
then needs two minutes to get past one dropping producer. Heights give both results. The budget stays, as the fallback
for an idle ledger, where four new heights take 8 s, and for two producers, where one liar controls the median.

Only samples with a new executed height count. Otherwise a stalled leader, whose executed and finalized heights are
equal, would look like the loss of everything.

## Overload

A refusal with `overloaded` pauses the producer and not the transaction, so other producers can take it at once. That
alone resends the whole backlog at the end of every pause. Halving the producer's rate limit on each such event, and
raising it by 1/16 in each 10 ms that uses it up, keeps the backlog in the client. With producers that admit half of
the offered load and ask for 200 ms:

| | Resends | Highest latency |
|---|---|---|
| Pause only | 2,136,440 | 11.15 s |
| Pause and rate limit | 22,872 | 10.55 s |

## On a real cluster

Four producers, four provers and four validators on one shared 32-core machine (load average 20 to 55), profile `dev`,
10,000 wallets, one run each. Nothing was unresolved, and the audit passed.

| Run | Resends | Highest latency |
|---|---|---|
| 20,000/s for 10 s, leader killed | 1,019 | 0.26 s |
| 20,000/s for 10 s, leader stopped with SIGSTOP | 10,766 | 2.47 s |
| 150,000/s for 6 s, twice what the cluster finalized | 169,935 of 900,000 | 6.25 s |

## A wrong guess: one thread is enough

The estimate was 1 µs a transaction on the protocol thread, so 500,000 a second looked easy. The test was a stub that
answers with valid receipts after 500 ms, with 40 million wallets, on the same loaded machine, one run each.

| Client | Offered | Finalized a second | p99 |
|---|---|---|---|
| One, node-based multimap | 400,000/s for 8 s | 237,000 | 6.5 s |
| One, flat table and pooled entries | 400,000/s for 6 s | 319,000 | 2.3 s |
| Six, flat table | 500,000/s for 10 s | 472,000 (all, over 10.6 s) | 0.75 s |

In the first two the protocol thread was saturated, and 40 to 45% of its samples were in the table look-ups. Hashing
took about 2%. So the load generator runs one client for each 100,000 transfers a second. It assigns runs of nonces to
clients by a mixing hash: with a plain modulus, each of four clients would send all its runs to one of four producers.
The generator used 44 µs of CPU a transfer in all, most of it on the signing threads.

Five minutes at 150,000/s against the stub finalized all 45 million transfers with a peak of 366 MiB and 5.6 cores. The
machine's load average was above 50 on 32 cores, and the generator fell up to 2.15 s behind its schedule, which the
report showed as `send_lag_ms_max` and as a p99 of 2.6 s. A latency measurement needs cores reserved for the signers.

## A withholder hid behind duplicates

On the reference deployment, the slowest transfer took over 5 s when the leader withheld data. The rule above penalizes a
producer only if it delivers nothing. But a withholder gets the budget's resends from its neighbour, and sends their
receipts once another lane has ordered them. So it always counted as delivering, kept its share of new transfers, and each
of them waited an extra `attempt_timeout`. Two changes:

- **Count only its own deliveries.** A receipt counts if no earlier attempt was abandoned and its block is above the height
  known at the send time, or if it answers the producer's oldest attempt.
- **Use receipts as evidence**, which is option 4 after all. Ignoring resent transactions removes the ambiguity that ruled it
  out. If a transaction sent 0.5 s later was final 150 ms ago, and the producer delivers nothing, it has failed.

In the simulator, with one withholder of four, a halt of 1.8 s, a finality lag of 0.7 s and 5,120 transactions a second:

| | Highest latency | Resends |
|---|---|---|
| Neither | 4.8 s | 5,706 |
| Own deliveries only | 4.8 s | 5,578 |
| Receipts as evidence only | 4.8 s | 5,706 |
| Both | 3.6 s | 3,914 |

Neither helps alone. On real processes, with `bench/failure_benchmark.py --wallet-count 20000 --validator-count 8 --rate 8000
--load-seconds 12 test_leader_withholds_from_all_but`, alternately, at load averages of 22 to 41:

| | Slowest transfer, ms | Resends |
|---|---|---|
| Before | 6,852; 4,525; 4,555 | 20,376; 12,625; 13,207 |
| After | 2,771; 2,898; 3,526 | 8,482; 9,656; 8,499 |

## The rate limit grew without feedback

After a power loss, clients resent 25 million transactions. The limit rose by 1/16 every 10 ms, which is 400-fold in a
second, and a busy producer's refusals come late. Now a refusal lowers it to the rate of that producer's receipts, by a
factor of 4/3 to 8, and it rises by half only when a status poll, which queues behind the submissions, is answered with no
refusal since the last. `OutageTest` of the same script, with `--rate 15000 --load-seconds 6`, alternately:

| | `overloaded` | `not_ready` | Run time, s |
|---|---|---|---|
| Before | 82,968; 70,883; 34,332 | 76,330; 46,240; 42,256 | 21.0; 20.7; 18.3 |
| After | 16,658; 4,828; 1,373 | 62,048; 28,096; 36,224 | 22.2; 19.7; 18.3 |

At this size the backlog drained no faster. The `not_ready` refusals stayed, because a new link starts at the limit that the
old one had. So a disconnection now resets the limit to its minimum. One later run with that change had 400
`not_ready` and 3,506 `overloaded` refusals, and took 19.6 s.

## Twice the proving capacity

`test_full_tail` for 60 s, with four prover threads and a tail of 15,000, reached 85.2% and 84.4% of the nominal capacity, at
load averages of 83 and 88 on 32 cores. The clients were not the cause: in the second run the tail never fell below 10,238,
and the prover threads were running or waiting for a core 99% of the time. Of their CPU time, 97.6% was useful. The 443,040
transfers met 103,266 `overloaded` refusals, and no producer exceeded 141 MiB.

## Hedging within two seconds

2027-01-08. With a normal latency of 0.6 s, a transfer must leave a faulty producer at an age of about 1.2 s. The rules above waited at
least 1.5 s, and then sent everything to one successor, often in the same faulty domain. A shorter fixed timeout is option 1 again. So a
producer is judged against the others: it fails if it is silent for 0.5 s, or if a transfer sent 0.4 s later elsewhere is final. This applies only
while two-thirds of the others are healthy, so a common stall or an overload moves nothing.

`degradation_tests`, 16 producers, 400 transfers a second, one seed, virtual time. The first figure of each cell is the slowest transfer, and the
second is the p99 from 5 s after the fault.

| Client | The leader withholds | A whole domain withholds |
|---|---|---|
| That rule, and one sample in 32 outside the preferred domain | 1.96 s | 6 s |
| Abandoned attempts also leave the domain | 1.81 s; 1.67 s | 3.07 s; 2.79 s |
| Also: hedges keep their evidence, `not_ready` leaves the domain, one sample in 8, one probe instead of 16 (not measured apart) | 1.73 s; 0.72 s | 1.74 s; 0.74 s |

Two guesses were wrong, both at low rates. One sample in 256 gave no comparison in time. And the budgeted hedges removed every old attempt, so the
withholder never looked late. The budget fell from 100 to 50 a second, since it now starts earlier. Behind a backlog of 17 s, 10,091 resends
among 1,335,000 transfers ordered no duplicate.

The runs of 512 nonces are gone with the [nonce tree](../ledger/nonce-tree.md). [Admission](../ordering/admission.md) describes the reaction to `overloaded`.
