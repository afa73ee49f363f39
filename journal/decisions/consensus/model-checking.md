# Model checking

> Later: Under the [later rules](overlap.md), the schedule of finding 1 [no longer forks](../../reviews/curve-and-test-review.md#made-stricter).

## Problem

The consensus rules had a written safety argument and a random simulation. One error in them, rejoining on a view
certificate alone, had survived 61 million random runs and was found by reasoning. So they needed an exhaustive search, by
someone who had not written them, from the C++ and not from the design. [docs/model.md](../../../docs/internals/model.md) has the model and
its bounds.

## Keeping the search exhaustive

Times are single runs on a machine with a load of about 45 on 32 cores, where Spin stored 30,000 to 70,000 states a second.

| Option | Effect | Verdict |
|---|---|---|
| A set of signatures for each validator | Not run: the set of possible votes has hundreds of members | Rejected |
| Only certificates are state; a quorum signs in one step | 3 views of 2 rounds: 69,534 states | Chosen. Without lost records a validator's ranks only rise, so any run can be reordered this way. |
| Plus open ballots | 5 rounds and an empty disk: 135,280 states without, 5.2 million with one | Needed: a forgotten signature cannot be reordered |
| Sorting validators, and fixing the first branch | Not measured alone | Kept |
| Clearing the last vote and the lock once nothing can read them | 521,616 to 225,909 states with three views; 5.2 to 4.5 million with an empty disk | Kept |
| Opening ballots only before the restart | The unrestricted search was stopped at 3 million states, so the gain is unknown | In the regular searches; the deep ones are unrestricted |
| Recovery in view 2 with any open ballot | Stopped at 7 million states after 181 s | Restricted to open Joins: 1.2 million |

Wrong guesses:

- Counterexamples were expected to be cheap, and most take under 50,000 states. Without the K-round limit on votes,
  depth-first search had found none after 4 million, because it tries the necessary early restart last. Forcing the restart
  before the first certificate finds it in 383,878. Such guidance is sound for a counterexample, and no search that must
  hold uses `EARLY_RESTART`.
- A quorum of exactly two-thirds was expected to fork. It cannot while *under* a third is faulty: two such quorums still
  share a third. The strict rule buys safety at exactly one-third, which is what `one_third_faulty` and `no_strict_quorum`
  show.
- Raising the record in rule (a) looked redundant, since the other validators are locked. It is not: the certificate may be
  from a later view, and the validator would then complete an open vote of the earlier one.

The deep searches use bitstate hashing. With 2^24 bits, the four visited 8.4 to 9.7 million states each in 128 to
203 s without a violation. The table was saturated, so that is a sample of unknown coverage.

## Finding 1: an old disk stays faulty after it is ready

The documentation said that an old disk which signs a Join counts as faulty until it is ready. `old_disks_too_early` forks
with no Byzantine validator and only one such disk at a time:

1. R signs a Join for view 2 on the genesis, and restarts with an old disk.
2. Under the mass-restart rule R joins view 1, finalizes a block with S and C, and becomes ready.
3. S restarts with an old disk. S and D, which saw nothing, sign R's forgotten Join. View 2 starts below the final block.

Rule (a) neutralizes forgotten Joins because a quorum of *other* validators is locked above them. After rule (b), R is
itself in that quorum. Requiring a quorum without R would keep nodes unready after a mass restart, and R is already voting,
so it would prevent nothing. The assumption was corrected instead: R counts as faulty until the chain has also finalized in
or above every view that R forgot. `old_disks_in_turn` holds under that wording.

## Finding 2: one lying producer could halt the chain

This came from reading the pacemaker, which the model leaves out. Two harmless rules combined:

- A request for view X supports every view up to X, so that candidates with different opinions converge.
- An unverifiable refusal made a candidate request a view about 2,048 higher, with the same leader.

A lying leader announces a false refusal and makes a single honest candidate suspect it. That candidate's request and the
liar's own then start any of the liar's 512 views below X. The liar moves to the next one before the others time out, and
gets a new request each time. In `FalseRefusalDoesNotLetOneProducerKeepTheLeadership`, one producer of four stopped finality
for all 30 simulated seconds; with the fix, the next leader starts after 1 s.

| Option | Verdict |
|---|---|
| No skipping; walk through the views | After a long outage and a restart of all producers, recovery takes as long as the outage |
| Refusals carry the f + 1 requests | Sound against f liars, but changes the voting record's format, and does not help against more |
| A request supports only a window of views | Candidates in different views no longer converge unless they also forward evidence |
| Skip only after a timeout | The liar races the first honest timeout against the others |
| Skip only after f + 1 consecutive leaders got no certificate, or once after a start | Chosen: local to the pacemaker. One of those leaders is honest, so liars alone cannot cause it. |

Only the last option was built. It costs f + 1 timeouts instead of one when running producers must reach a view that only
validators know: 3.8 s with four producers in `ProducersReachAViewThatOnlyValidatorsHaveJoined`, and by the doubling
timeouts about 50 s with sixteen. A request that was legitimately skipped ahead can still be misused if the other candidates
did not follow it, for up to 2,048 f / n views. The count of failed views resets on every such move, so that ends. Windows
with forwarded evidence would remove this remainder.

## Read without a finding

- A challenge path cannot yield a root that is independent of the challenge, such as the zero root of an ordinary vote.
- The certificate cache returns the aggregate that it verified, never the caller's.
- A vote's range check follows hashes from the tip to the justify, and binds the tip's ordering id.
- Certifying without finalizing cannot outgrow the 16,384 headers of a finality proof while an honest holder must attest:
  holders link at most that many blocks above their final height.
