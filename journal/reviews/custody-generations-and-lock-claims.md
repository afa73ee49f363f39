# Review of custody generations and lock claims

**By** a model reviewer who wrote neither the arguments nor commit `c6919f15`. It read the commit's changes to `src/`, with the voting rules, and ran no program.

| Argument | Attempted refutation | Verdict |
|---|---|---|
| [A quorum certificate that the survey missed](../decisions/consensus/custody-generations.md#what-remains) | Named validators could refuse every base above the recovery's lock. That only chooses history B, and replaces the final block of history A. | Holds |
| A quorum without a named validator | Unnamed validators could adopt the number once they have both the recovery and a custody certificate that names it. A lying leader shows them neither, so no rule of theirs can bind them. | Holds. The entry only asserts it; this is the argument. |
| [A halt while validators are absent](../decisions/consensus/locks-without-proofs.md#what-remains) | The two unlocked validators could release the claimant, since a final block needs three locks. But the absent validator may be locked, and one of the two may deny its own lock. A release needs over two-thirds of the stake unlocked. | Holds. History A needs that lying validator for the block to be final. With four honest validators the halt protects nothing, but they cannot know that. |
| Blocks that got custody under an earlier version | A new header would conflict with a finality certificate that may exist. | Holds |

| Suspected hole | Result |
|---|---|
| A claim attaches a forged block to honest claims through its links | The links are hashed into the descendant's ordering id, so the block is a true ancestor. |
| Stake counts twice in `list_blocks` | A validator has one claim, and descendants are a set. The threshold is a third, rounded up. |
| `CustodyTracker` keeps certificates of the earlier generation | They only bound the descendants of the kept tip. Extensions are assembled from attestations of the current number. |
| The order tip's custody is checked without a number | It locks nothing: the commit tip's range needs the number. |
| The number is lost at an epoch change | The new record copies it. |

No hole was found. One assumption is not stated: validators accept any number from their own upward, so an abandoned generation must have a *lower* one. The default, from the clock, gives that.
A copy of the cluster that is recovered later with the same keys, or a `--view-floor` below that of a generation which no report shows, does not.
