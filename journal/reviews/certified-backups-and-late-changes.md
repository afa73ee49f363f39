# Review of the loss that certified backups leave, and of nine late changes

**By** a model that wrote none of the code. The verdicts come from reading, unless they name a run or a test.

## The argument

[What remains](../decisions/consensus/certified-backups.md#what-remains) claims that no rule keeps block P, which pays wallet X, if no copy has a finality certificate of X's opening O.

**Its core holds.** If the copies have no certificate that orders P, they are equal in both histories, and a rule that leaves X a spendable credit pays the wrong owner in one. These attempts to separate the histories failed:

| Attempt | Why it fails |
|---|---|
| The payment's expiry height, generation or timestamp | Both branches can have the same values |
| A custody certificate or a proof of P | Neither involves a validator, so neither shows that P was signed before another opening became final |
| A certificate that orders or commits O | A later view can abandon O if only the cut-off nodes have that certificate |
| The number of copies with P | One backup can restore every holder |

**It does not show that the whole loss is necessary.** Three statements are wider than their proof. None of the alternatives below was built or modelled.

1. **"Later blocks go with it."** The histories show only that X must not spend P's credit. If X sends nothing in the kept blocks, no other outcome can use that credit. A recovery could keep them all and freeze X, and drop blocks only from X's first
   payment on. [The earlier entry](../decisions/consensus/lost-addresses.md#payments-inside-kept-blocks) rejects freezing only as the sole rule. The costs are a frozen state, a transaction that assigns the money, and in history B a receipt for a payment that Alice has not got yet.
2. **"No rule keeps P in that case."** The case includes copies with a certificate that orders P. Before any recovery, history B has none: an honest validator in both quorums voted for P before Alice's opening was final. The draft already keeps
   P up to the lock. Above the lock, the objection is the second recovery of the table of options, not equal copies. This matters only to a payer who signed before O was final.
3. **"Only the first option changes that premise."** Evidence from outside the copies does too. A recovery ends the view, so the opening's receipt shows history A if its certificate has the view of the copies' last one. The registrar has it. It adds little to a receipt of P.

So the remaining loss is a justified design limit, declared by a warning, and not an impossibility.

## The changes

| Commits | Subject | Result |
|---|---|---|
| `172c5e32` | Lost hand-overs | Findings 1 and 4 |
| `84e6e712`, `336e6eb6` | Lent provers | Finding 2 |
| `49295162`, `0db524b6` | Unverified sums, collectors, bypassed relays | Finding 3. Each collector verifies the total and waits for the holders' acknowledgements, so no wrong certificate results. |
| `d33928f1`, `62416945` | Certified backups, unreadable sectors | Nothing found |
| `e3a0767d`, `9dc9229f` | Shared signature lists, scrubbing by checksum | Nothing found |

1. **One holder with a lost hand-over halts the whole chain.** It is open, and older than the change. Provers store that hand-over and ignore refutations. They then reject every block of the current epoch, also after the holder has stopped,
   until their data directories are erased. Clients take it too, and refuse the healthy holders with `epoch_retired`. In runs, 4 of 4 transfers failed beside that holder, and 4 of 4 after its stop. No answer was wrong: the holder refused 6 of 6 reads with `not_ready`.
   A faulty holder that has kept a lost hand-over can do the same. Expected failures: `test_erased_holder_leaves_the_hand_over_of_a_lost_chain` and `test_prover_leaves_the_hand_over_of_a_lost_chain`.
2. **A leader could crash.** `LeaseScheduler::find_borrower` read the clock twice for one producer, and indexed past its list if the liveness timeout passed in between. The simulator's clock stands still within an event, so no scenario could show it.
   Fixed; `LeasesABlockWhileTheLivenessTimeoutOfItsLesseesExpires` had a segmentation fault before.
3. **The faults of a collector that does not lead never expire**, because only the leader calls `SumCollector::get_faults`. An hour after one invalid vote, aggregators send unverified sums again, and the other collectors refuse them until they lead or
   a new epoch begins. Their sites then wait for the leader's certificates, which costs only latency. Fixed since, with a unit test.
4. **`later_tip` is not verified**, but satisfies `check_replicas_reported`. A lying replica can name the height of a listed replica that no holder reaches, and so suppress `recovery_outdated`. A lying holder could already do that. Open, not reproduced.
