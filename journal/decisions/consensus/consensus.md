# Consensus

> Later: The first round now [overlaps proving](overlap.md), and [restored records](restored-records.md) are detected.

## Problem

About 4,000 validators on home links must agree on headers that none of them executed. A vote round over those links takes
about 200 ms, so the number of rounds decides the product's latency. Validators restart with old or empty disks, and every
producer may lie.

## Two rounds with a stable leader

| Option | Verdict |
|---|---|
| One round at two-thirds | Safe, but an equivocating leader splits the votes, and the chain halts for good |
| Three rounds (HotStuff) | A third round of about 200 ms for every block |
| Two rounds | Chosen. [HotStuff-2](https://eprint.iacr.org/2023/397) (abstract read) shows that two phases suffice. |

The leader is stable and view changes are rare, so a view change pays for one more round, the Join, instead of waiting out
hidden locks. Only producers can tell slow proving from a dead leader, so they hold all timers.

Before the implementation, a random-adversary simulation of the rules with four validators found no fork in 61 million
runs. It found forks under each of four simplifications: rejoining on one fresh certificate, committing across views,
dropping "extends my last vote", and letting an empty disk sign Joins. It was not exhaustive; see
[model-checking.md](model-checking.md).

## Rejoining on a view certificate alone is unsafe

The first design let any restarted validator vote once a view certificate covered its challenge. Writing out the safety
argument gave a counterexample, found by reasoning and not by a run. Z is faulty; R, A and B are honest.

1. R signs a Join for view w + 1 on an old base. It does not reach a quorum yet.
2. R restarts with a disk from before that Join.
3. Z, A and B certify view w, covering R's challenge. R rejoins without having signed anything.
4. Z, R and B finalize a block in w.
5. A, which saw none of this, signs the old Join. With Z's signature and R's forgotten one, w + 1 starts below a final block.

This is the failure that [Michael et al.](https://drops.dagstuhl.de/entities/document/10.4230/LIPIcs.DISC.2017.36) (abstract
read) describe: what a quorum recorded does not persist once a member recovers without its state. Rule (a) is immune,
because its finality certificate locks a quorum of *other* validators above every old base.

Rule (b) now applies only to a validator that itself signed the view's Join while the chain was stuck. That validator
already counts as faulty if its disk is old, so the assumption has one exception instead of two. Any other validator waits
K + 2 rounds for rule (a).

## A restarted leader

A producer's disk can be old too, so a persisted "last view led" does not keep it from leading a view twice and signing
evidence against itself. Each Join therefore names a random incarnation of the leader's process, and validators sign for
one incarnation per view. Two certificates of a view share an honest signer, so they name the same process. Allowing only
one Join per view would do the same, but each retry for a higher lock or a late challenge would then cost a view.

## Voting record

| Option | Syncs | Problem |
|---|---|---|
| Two alternating slots | 1 | An unreadable slot is either torn (its signature never left) or corrupt (it did). Trusting the other slot is unsafe; distrusting it turns a power cut into empty disks, which halts the chain. |
| Two slots of two copies | 1 | Started, then dropped: the same ambiguity when both copies of a slot are unreadable |
| Write and rename | 2 | No second copy, so one flipped bit is an empty disk |
| Two copies, synced in turn | 2 | The first choice: any readable copy covers every signature that left |

The second sync is on the critical path of both rounds. Sector checksums later removed the ambiguity of two slots, and
with it that sync; see [validator-cost.md](validator-cost.md).

## View numbers

Validators' views cannot be proven, because a Join that failed leaves no certificate. Storing the f + 1 requests as
evidence does not help when the producers are the liars. So a refusal's view is taken as a hint: it moves the next view by
at most about 2,048, and by whole rotations, so that it cannot pick the leader. (That was wrong: see
[model-checking.md](model-checking.md).) A ceiling that grew with the time since the
last certificate was rejected: validators that return from a long outage would be locked out for hours. The ceiling rises
in steps when pushed instead.

## Spacing of proposals

With two proposals in flight and each certificate triggering the next, the pair stays 50 ms apart, and a block that just
misses it waits most of a round. The leader now spaces an overlapping proposal by 45% of the measured round. Simulated as in
[fan-out.md](../network/fan-out.md), with 200 validators, one run each; proof ready to final, in ms:

| | Median | Worst of 60 | Median, 20% offline | Worst, 20% offline |
|---|---|---|---|---|
| Unspaced | 450 | 530 | 570 | 690 |
| Spaced | 450 | 500 | 575 | 650 |

## What the tests found

- With every leader forging, views changed every 6 to 12 ms. Two producers had then each reported a challenge to the
  other, and its Merkle path circled between them without end. Only the leader now sends paths to producers, and a view
  lasts at least 100 ms unless its leader is gone.
- Each of 16 removals from the voting and restart rules (the 11 checks, the lock update, the empty-disk condition, the
  restriction of rule (b), the K rounds and the finality condition of rule (a)) fails a test in `tests/consensus`.
- 126 seeds of random restarts, power losses and partitions all resumed finality. The suite runs six of them.
