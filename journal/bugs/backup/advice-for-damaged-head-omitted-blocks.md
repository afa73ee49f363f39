# The advice for a damaged head selected a shorter chain

**Found by** a model tester who wrote none of the fix of [lost heads](hidden-head-shortened-download.md).

**How it showed.** With one bit of the newest head flipped, `download` advised the `--head` of a holder that had stopped earlier. That download was `complete` at height 63, without three payments that the store had up to height 66.

**Cause.** Only a deleted head led to the runs above the newest readable one.

**Fix.** The advice follows those runs too, in the stores that answer. Without any readable head, the message says that `--head` takes the name of a run.

**Test.** `AdviceForADamagedHeadOmitsNoShippedBlock`. There is no cost.
