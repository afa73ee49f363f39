# The core under link, process and clock faults

2027-01-10. A model tester of the core, who wrote none of it, ran the unchanged programs of `9100f244` with a recorder and checker of its own. A TCP proxy carried each direction of each link between members.

## Result

No lost data, wrong answer, fork or crash. One halt, now fixed: [a leader without a link to the only producer with a prover](../bugs/consensus/leader-without-link-to-prover-owner.md).

## What was tried

22 completed runs had 487 episodes of up to four overlapping faults, on 4 to 8 holders. Three of the runs used the fixed programs. Their 266,000 random keys and nonces were raced with duplicates,
conflicts, aborts and cancellations, and included openings, reservations and atomic transfers. `bench` added over 950,000 transfers with random keys.

The checker compared 1.7 million answers, 60,000 balances, 15,000 statements, 4,300 closed periods and 63,000 streamed outcomes with the receipts and the final statements.
It checked single outcomes, current reads, permanent refusals, equal headers, and that every node served again within 60 s. It verified no signature; `audit` did, in the 20 runs without a dead member.
A receipt that was moved to another height made three checks fail.

| Fault | Count |
|---|---|
| Kills, stops, crash loops, pauses and repeated short pauses | 176 |
| Attempts to erase or roll back a disk | 96 |
| Links that stall, reset, flap, or are slow, in one or both directions | 130 |
| Lasting link faults around a healthy quorum, which had to finalize meanwhile | 97 at random, 27 chosen |
| Isolated leaders with a tail | 34 |
| Clock jumps of 2 s to 30 days; slow syncs | 40; 44 |
| Kills while a snapshot was written | 22 |
| Faults of the source, link or receiver during a snapshot download | 129 |
| Membership changes during faults; outages of 66 s with a wrong clock; overloads | 34; 3; 3 |

Other runs had pruning, aggregators, a tail limit of 300, full id buffers, or a dead holder and validator throughout.

## What remains untested

- Two runs with the `stark` profile did not drain their tail. The shared machine gave each prover 10 to 30% of a core, so they show nothing about the product.
- Replay usually overtook the small snapshots: the runs that counted them had 117 downloads and 13 loads.
- Only one run had two producers in a failure domain, and no run confirmed that provers were lent.
- Power losses, lying nodes, restores and sharding.
- With the uplink of one of two provers limited to 1 kB/s, payments took up to 6 s for about a minute. The cause was not investigated.
