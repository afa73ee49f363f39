# Preferring a central leader

2027-01-09.

## Problem

Every vote round starts and ends at the leader. Views rotated through the sites, so three view changes in four left a global cluster with a leader outside
the central site, and nothing replaced it.

## Decision

Holders publish their [base round trips](../faults/link-estimates.md), and the pacemaker requests the next view whose leader is about as central as the best.
[The manual](../../../docs/internals/consensus.md#central-leaders) has the rule. The leader of a view and the voting rules are unchanged.

| Option, not built | Why not |
|---|---|
| Always skip remote candidates | Four liars in the central site would lead in turn for ever |
| Skip at most f, as for slow producers | Twelve of sixteen are outside the central site |
| Rotate on a failure, and move to the centre later | Each failure would cost two view changes |
| Predict from the mean or the longest round trip | One liar could move it. An order statistic stays among the honest values. |
| Measure each leader's rounds | Every candidate would have to lead first |

## Why failing views still reach everybody

A candidate is skipped only for a better one that has not led recently. The best of those is never skipped, so each rotation uses one up. The record is
cleared only by a view that has lasted ten minutes. So each faulty candidate attracts the lead once in that time; it can lead again while the rotation passes it.
After a view without a certificate nobody is skipped for distance, which keeps the argument about f + 1 failed views as it was.

## Gain

Global profile, 40 validators behind four relays, seeds 11, 12 and 13, in virtual milliseconds.

| Case | Next in rotation, site 1 | Central, site 0 |
|---|---|---|
| No fault: p99 | 1,207, 1,050, 1,407 | 1,151, 1,227, 1,274 |
| The leader is killed: slowest transfer | 2,564, 2,552, 2,922 | 2,414, 2,853, 2,407 |

Seed 12 is worse with the central leader. The prediction knows only the producers' sites, and with four relays their home links probably weigh more.

## Costs

- Replacing a working leader costs a view change. So it takes two margins for 10 s, while a successor needs only one.
- The prediction assumes that stake is spread as the producers are.
- A central site that returns takes the lead back after 10 s, and can fail again.
