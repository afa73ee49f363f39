# Surviving the three failures

> Later: Large proofs are now [paced](../network/vote-latency.md#large-proofs), and a deep tail is [no longer the default](../ordering/admission.md).

## Problem

Slow proving, withheld data and faulty relays each had a mechanism and small tests. None had run at the stated size, or
with exactly as much faulty stake as the protocol tolerates. I wrote the scenarios first. Withholding passed at once in
all four variants. The other two found the defects below; none gave a wrong answer.

One definition serves both sizes: a scenario asserts what holds on any machine and records the rest, and the benchmark
script only swaps the `Scale`. Three defects appeared only at full size, so the small runs alone would have misled.

## Relays that omit

Simulator, 100 validators in 5 groups, 33 faulty, 10 to 20 ms links, one seed. Each cell is the slowest transfer in
seconds: in the first 10 s, and in the 30 s after. A transfer takes 0.4 s without faults. The changes are cumulative.

| Faulty relays | Start | (1) | (2) and (3) | (4) |
|---|---|---|---|---|
| Inflate aggregates, all groups | 26.8, 7.0 | 24.5, 7.5 | 2.6, 1.8 | 2.6, 1.8 |
| Corrupt votes, all groups | 11.9, 4.8 | 7.1, 7.0 | 2.7, 1.9 | 2.7, 1.9 |
| Corrupt votes, 2 groups | 8.9, 2.6 | 13.5, 3.8 | 2.5, 3.4 | 2.5, 3.4 |
| Drop votes, 2 groups | 8.9, 1.8 | 14.5, 3.2 | 2.5, 1.7 | 2.5, 1.7 |
| Only heartbeats, 2 groups | 3.5, 4.8 | 3.5, 4.8 | 3.5, 13.1 | 3.8, 1.5 |
| Crash, all groups | 2.0, 0.4 | 2.0, 0.4 | 2.0, 0.4 | 2.0, 0.4 |

1. The log showed 58 validators leaving producers that served them well, just after a view change. The previous view's
   Join was announced, then replaced, and so looked omitted. I took this for the cause, but fixing it alone made half of
   the rows worse: the false alarms had been the main thing that moved stranded validators.
2. The true alarm hardly ever fired. It needed one signature to stay uncounted for 600 ms, and the leader replaces its
   Join about that often while restarted validators report challenges. The clock now spans ballots.
3. After 20 s a validator drops its fallback as a trial, and then searched again at random. It now redials the same one.
   I did not measure (2) and (3) apart, but (3) acts only in the second period.
4. A relay that leaves out a Join looks silent. The fallback delivered the Join, the relay's heartbeats counted again, and
   the fallback was dropped before the next attempt. It is now kept during a view change, and silence fails a trial.

Not built: a trial that keeps the fallback connected and only stops using it. It would remove the second number, at the
cost of tracking which upstream delivered each ballot. Dialling a producer first would shorten the first number, but would
send every validator to the producers after any overload.

## Paused provers deposed the leader

A follower suspected the leader when the oldest block stayed unproven and none of its own leases was slow. With all
provers paused, a follower that has no lease meets both conditions.

| Option | Verdict |
|---|---|
| Wait until the provers' links time out | That takes 5 s, the suspicion came after 3.5, and a starved prover keeps its link |
| Prover heartbeats | They show a live protocol thread, not a free proving thread |
| Have one transaction proven, and time the leader from that answer | Chosen. It costs one transfer's proof in each stall. |

The same log showed the next leader deposed after 70 ms. The pipeline kept reporting the old leader's stall until it
learned of the new view, and a report lives for 300 ms. Reports are now ignored in between.

## The tail of 2.25 million

Real processes, 49,230 transfers a second against a capacity of 24,615, load average 33 to 58.

| Version | Transfers proven twice | Core-seconds | Client's longest gap, s |
|---|---|---|---|
| Start | 65,792 | 21.4 | 16.5 |
| Ready only after executing the tail | 512 | 0.17 | 19.3 |
| Pending transactions keep their subscription | 512 | 0.17 | 1.1 |

I suspected the lease takeover, but the chain held 65,280 more transactions than were submitted: almost exactly one
lane's limit. The erased producer was ready after its snapshot, seconds before it had executed the tail, so it took the
clients' resent transactions for new ones. Readiness now waits for the first head that a leader announces. Following the
current head instead would let a lying leader make every producer unready.

I then blamed the gap on the view change. A timeline of the producers' status showed finality in every second, and no
receipts for 20 s, two minutes later: subscriptions had expired while their transactions were pending. They now last.
The last run had more CPU, and its slowest transfer took only 122 s, so it barely reached the 120 s timeout. The unit test
is the better evidence for that fix.

## `stark` on home links

A relay needs over 3 s to send one 256 KiB proof to 15 members at 10 Mbit/s, and a proposal has up to four. The cluster
used four views to start, and two more in its first 20 s of load. The timeout doubles, but decays, and stops at 16 s, which
is less than a full group needs. Adding the computed time to the timeout left only the view change for the killed leader.
The price is that a stalling leader is replaced 16 s later under this profile.
