# Rules version 4: new wallets, key recovery and reservations

2027-01-10. A model tester who wrote none of the change ran it on real processes, and then fixed the finds.

## Tried

| Area | Runs | Result |
|---|---|---|
| Payments to a wallet whose opening is pending: commands, legs, payouts, Python and the SDK, of this release and of 0.3, under load | 18 rounds, 12 of them with killed, stopped or paused leaders, holders or validators | 152 applied once. 28 payouts were refused before sending, because the wallet was not final. |
| The same over HTTP, singly and in batches, at producers and a replica | 4 rounds, 36,032 payments | All applied once |
| A restore that lost two captures and an opening, and outlasted the reservations; then a hand-over, an erased disk and a killed leader | 1 | The commands of both releases repeated a capture. The lost address got no payment. |
| Completion at the time that `show` gives: idle with 5 s blocks, `stark`, after clock jumps, after the restore, across the upgrade from 0.3 | 5 | Never early, and at most one retry late |
| Steps of all clocks, from 8 s to 400 days, both ways | 15 | No halt; 3 leader changes |
| A step back and its correction without a prover | 1, and a control | [The recovery completed unseen](../bugs/ledger/recovery-completes-after-a-clock-correction.md) |
| The due time with a wallet's own token, and a replica's status | 1 | [It preceded the request](../bugs/ledger/recovery-due-time-precedes-the-request.md) |

Not tried: a hot key's limits, which need a lying producer; a restore whose snapshot's block is lost; the explorer in a browser.
An `audit` of 0.3 reports `cluster_unreachable` after the activation, which does not name the cause.

## Altered tests

| Test | Verdict |
|---|---|
| `test_voting_records.py`, `test_unfinalized_tail.py`, `KeyRecoveryTest`, `HotKeyLeavesMostOfTheTreeToTheSigners` | As strict or stricter: they assert the exact outcome or limit |
| The random scenarios' operator | Stricter: it accepts no `recipient_uncertain` |
| The two tests of an abandoned fork in `test_generations.py` | As strict: every height in the new range excludes the payment, and the assertion of the withdrawal moved to a new test |
| `generation_test.cpp` | As strict: the edited draft reaches the same guard |
| Random ledgers | Weaker: they apply no `complete_recovery` under version 4. Not restored; `KeyRecoveryTest` checks that boundary to the millisecond. |
| The forged blocks of other simulations, the vectors and the checker's scenario | Not reviewed |

## Reservations during a suspension

The trade-off is sound. The resolver was already trusted to capture, the suspension only extends that time, and the alternative refunds a payer who has received the goods.
