# Recorded histories of version 0.4

2027-01-10. A model tester of recorded histories ran the unchanged programs of `775fb89e` on four cores. It had written none of the code, except the two fixes below, which no second tester has read.

## Result

No lost data, wrong answer or fork. Two outages of commands were found on earlier commits, and are fixed in this one:
[erased holders hid a survivor from stale reads](../bugs/api/erased-holders-hide-an-epoch-from-stale-reads.md), and [a payout waited for a second replica](../bugs/api/payout-waits-for-a-second-replica.md).

## What ran

| Recorder | Runs | Checked |
|---|---|---|
| The SDK, Python and the commands, racing for the same keys, with a new checker that replays their 12 wallets | 6 | 7,102 calls and streamed entries: payments, deals, reservations, 441 payout runs, balances and statements |
| HTTP, with [an earlier tester's checker](core-under-power-losses-and-membership-changes.md) and an `audit` | The same 6 | 32,504 keys and nonces, 237,966 answers, 8,683 balances, 2,312 statements |
| The [history checker](../../docs/internals/history-checker.md), seeds 550917 and 660013; the second with archives and pruning | 2 | 121,994 events |

The six runs had 65 episodes on 5 to 10 holders. Besides kills, pauses and link faults, they had 37 power losses of a node's ext4 image, 16 erased disks, 29 snapshot downloads,
13 episodes with a lying holder and validator, 14 membership changes that replaced every holder of one genesis, 4 restores that lost blocks, 1 rehearsal and 1 rollback of images.
One run sharded, and ended with 2 to 4 of the 4 segments on each of ten holders. One ran at 10,000 keyed transfers a second, about what the cores sustain, and finalized all 500,000 despite its faults.
Twelve runs on earlier commits of that evening found no violation either.

The new checker detected each of 14 falsifications in each of four records, such as a double payment, a lost one, a stale read, a gap in a stream and a fork. The other two checkers were not falsified again.

## Verdicts

"Held" means that no record violates the [promise](../../docs/reference/promises.md). None was broken; the [known issues](../../KNOWN-ISSUES.md) were not provoked.

| Promise | Verdict |
|---|---|
| Finality needs stake, proof and three copies; no invalid proof is final; no finality without a quorum | Held, with one lying producer at a time |
| Final blocks never revert, also after a rollback of validators and one domain | Held |
| Equal state roots, conservation, and each currency's supply | Held |
| Unproven results are only pending | Held |
| A nonce, a key or a payout's id pays once, and a repeat returns its outcome; format 1 or keys | Held |
| Old or empty disks catch up first; a ready holder keeps three copies | Held |
| One recovery resumes a halt; a lossy one keeps stored blocks and starts a generation | Held |
| Only governance changes the membership; revoked provers prove nothing | Held |
| Pruning reopens nothing, and names the archives | Held, without a lying archive |
| With sharding, every holder answers for every height | Held; the copies were not counted |
| Atomic transfers, reservations, roles and freezes | Held |
| Signers, hot keys, key recoveries, and a token's scope | Held, by the history checker alone |
| Statuses, statements and streams; current reads; a client that saw a lost block stops | Held |
| Stale reads are marked; dates are within 30 s | Held |
| Overload causes only retryable refusals | Held; fairness was not measured |
| Every valid transfer gets an outcome | Held; one `bench` left 32,889 unresolved after a restore had lost its blocks |
| A lost address pays no other owner; suspended payments need approval | Not exercised |
| A client's only URL gives no old state or lost block | Not exercised, since no node lied over HTTP |
| Two lost sites lose no block | Not exercised: they were killed and paused, but kept their disks |
| Object stores; upgrades; validators' traffic | Not exercised |

Neither were the customer's scale, corporate file formats, imports of earlier stores, webhooks, quotas, full disks, the explorer or the packages.

## The client's rule for hand-overs

[That rule](../bugs/api/client-takes-lost-handover.md) held with one holder, two holders and one replica, at epochs 1 and 30, and after every holder of the genesis was replaced. Two limits remain, which now have [expected failures](survivor-reads-and-single-replicas.md):

- A command that reaches one holder starts 1 s later, so it fails with `--timeout 1`.
- A running client with `endpoints` keeps those addresses, and so loses each holder that is replaced. Without them, it followed every change.

## Errors of the harness

The new checker at first expected a failed void in its recipient's stream, and did not let a repeated deal return the other party's failed attempt. A second rehearsal did not start, because it used a retired governance key.
