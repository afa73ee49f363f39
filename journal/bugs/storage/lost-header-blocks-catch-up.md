# One header that no node had blocked every catch-up

**Found by.** A model tester of the operator's tools.

**Symptom.** The only surviving holder had one flipped bit in an old header. Holders that were restored from an older backup stopped
below it, so the chain halted. In a running cluster without that header, erased holders and validators stopped there too.

**Cause.** A node skipped headers only if it lagged by `header_skip_lag_min`, or its peer had pruned them. A peer answered a request
for a damaged header with an empty response.

**Fix.** A peer whose own repair is stalled answers with the first readable proof that begins a later segment. The receiver verifies
it like any other skip; that code is unchanged.

That alone ended the halt, but the holders stayed unready, for two reasons. One is [the order of repairs](header-repair-order.md).
The other: the headers between the lost one and the preceding certificate have no proof, yet peers claimed their blocks, so a new holder
waited for them indefinitely. A holder now omits those blocks from its claim while the header is damaged.

**Tests.** `RestoredHoldersCatchUpPastAHeaderThatNoNodeHas`, `ErasedHolderCatchesUpPastAHeaderThatNoNodeHas` and
`ErasedHolderDoesNotWaitForHeadersThatOnlyALostHeaderProves`.

**Cost.** While a header is lost, each node that repairs it receives one unused proof of 512 headers a second. The lost header is not
computed again from its block. Copy counts omit the unclaimed blocks as they omit the lost header's. So did the guard of a removal,
which [lost data](../membership/lost-header-lifts-removal-guard.md). A header [at or above the newest snapshot](lost-header-above-snapshot.md) halts the chain unless a validator has it.
