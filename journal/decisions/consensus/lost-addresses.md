# Lost addresses: retire kept wallets, and suspend openings

## Problem

After a [generation](generations.md), a lost wallet's address could still pay a new owner in two ways. Each had an expected failure.

1. A kept block without a certificate was an abandoned fork, and opened another wallet at that id.
2. The default placeholder count was a guess. It stopped growing at 29 hours, and 401 openings in 7 s had exceeded an earlier one.

All options but the chosen ones were rejected by argument. Their figures are calculated, from the measured 150 bytes of a placeholder.

## Wallets of kept blocks

| Option | Verdict |
|---|---|
| Drop the kept blocks from the first opening on | Loses final payments that a disk has. The recovery's locked block can be uncertified too, and cannot be dropped. |
| They refuse payments until a registrar confirms id and key | Safe. It needs a transaction kind, a flag in the leaf, and a command in each client, to save the addresses of the last seconds before a backup. |
| An opening's receipt confirms it in the draft | Wrong: after a first recovery has made the fork final, its receipt would confirm the wrong owner in a second. |
| **They are retired: they pay, and are never paid** | Chosen. No money is lost, and the registrar treats them like the wallets that were opened a second later and lost. |

The range is in the registry, because a flag in each account would need a witness of each. So a witness of format 1 transfers now has the registry once that has a hash.

The range begins at the account count that over a third of the holders report for their finalized state. The highest report would let one liar exempt a wallet, and the
lowest would let one retire all. A holder that still replays reports too few accounts, so the inventory has the state's height, and the survey repeats until they agree.

## The highest id

A bound on the ids of a lost branch needs a ledger rule that limits openings by time, since only the clock has moved on the restored machines. It must be linear in the
age: a second restore has to cover the first one's placeholders and the openings after them.

| Limit | Opening 40 million wallets takes | Placeholders for a backup of one day | Oldest backup within 2^24 |
|---|---|---|---|
| 10 a second | 46 days | 130 MB on each holder | 19 days |
| 100 a second | 4.6 days | 1.3 GB | 47 hours |
| 1,000 a second | 11 hours | 13 GB | 4.7 hours |

No row is acceptable, and the rule has three more faults. Its token bucket would be in the registry, whose proofs the released clients would reject after one opening.
Timestamps can jump and fall, so a jump either refills the bucket or blocks openings until the clock reaches it. And it says nothing about a backup of 0.2.1.

So no default exists, and the bound comes from the registrars. Refusing the draft without it would keep all payments halted until their records are collected, and break
the released command. Instead the generation suspends only openings, and a later one with `--highest-wallet-id` resumes them on the running chain.
The cost is a second signing, and that a script which opens wallets after a restore needs the option.

## The last common height

A cursor whose generation a second restore had lost got the lock of the generation before it, which is 0 after two restores of one backup. That lock could also be too high,
since the cursor's chain need not have that generation. The cursor now has the lowest lock of its generations. Each chain equals that of generation 0 up to its lowest
lock, so the lower of the two is common.

`next_cursor` had dropped its generation so that the SDK of 0.2.1 could parse it. It then counted as generation 0, and its last common height was too high after a restore
of a newer backup. It now keeps the generation. That SDK's streams fail on a restored chain, as they already do at a transaction of format 2.

## Payments inside kept blocks

> Later: A backup now [ends at a certificate](certified-backups.md), so it has no such blocks. That entry compares the options which the table below lacks.

Kept blocks execute before the start, under their own rules. A fork that a cut-off leader extended after the replacing opening was final can contain a payment to that id.
The test of the abandoned opening already had one: the fork's owner withdrew 3.00 that had been sent to the other owner's address.

**No rule both keeps every stored final block and excludes that payment.** Let the disks have block O, which opens id X for Bob, and its child P, which pays X, with no certificate.
In history A both were final, and the payer meant Bob. In history B the leader was cut off after O, a lost block gave X to Alice, and the payer signed P's transaction with her address.
A transaction names its recipient only by id, so the disks have the same bytes. Keeping P pays the wrong owner in B, and dropping it loses a final block in A.
The loss is declared, and the retry of a lost payment is safe; the wrong payment is silent, and cannot be undone. So P is dropped, and the signers must accept that. A receipt decides it.

All options but the chosen one were rejected by argument.

| Option | Verdict |
|---|---|
| Freeze the retired wallets | Bob can pass the money on inside the kept blocks |
| Execute P with the retirement | A final payment of history A would get another outcome under the same ordering id, and old blocks replay under their own rules |
| Leaders order no payment to a wallet before its opening is final | It binds no lying leader and no existing backup, and the leader would have to read every transaction |
| The opening's receipt exempts its wallet | After a first recovery has made O final, that receipt exists in history B too |
| Only the draft ends the kept chain | Restored holders give P custody again, and descendants with custody may precede the start |
| Only the holders end it | The signers would see no warning, and a holder that never executes P could not tell the shorter chain from a leader that drops kept blocks |
| Report each block's highest recipient | One payment to a mistyped id after any opening would drop all later blocks |
| **The draft ends the chain, and holders check the executed blocks above `trusted_height`** | Chosen. It costs 8 bytes for each reported block, and 8 in the start. |

A holder reports how many accounts a block can add, and the lowest id above its final state that the block affects. The draft assumes the worst where a report is missing, so it
is at least as strict as the holders, which see the outcomes.

**Blocks up to the recovery's lock need no check.** A quorum certificate has ordered them. That quorum shares an honest validator with the one that finalizes a conflicting block in a later view,
and it voted for them first. So their transactions were signed before any conflicting opening was final. A lock proof or a custody certificate has no such bound.
`spec/generation.pml` has no accounts, so only scenarios test this rule.
