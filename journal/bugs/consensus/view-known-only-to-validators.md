# Sixteen producers took 66 s to reach the validators' view

**Found by** a model, in the [pacemaker's code](../../decisions/consensus/model-checking.md). Only the validators had joined a view 1,600 higher, and its leader crashed.

**Cause.** A refusal of a Join cannot be verified, so producers followed it only after f + 1 views had failed, with doubling timeouts. A validator had the requests
that prove its view, but [reported them](validators-in-higher-view.md) only when it refused a proposal.

**Fix.** A node that refuses a Join for a lower view reports them too: those of its pending Join, or after a restart those in its voting record.
Producers handle the report as before, so a liar gains nothing.

**Cost.** One message with f + 1 signatures for each such refusal. A validator that has voted in its view has no requests, and its view is still reached by timeouts.

**Tests.** `SixteenProducerViewChangeTest`. `ProducersReachAViewThatOnlyValidatorsHaveJoined` now drops the reports, so that it still tests the timeouts.
