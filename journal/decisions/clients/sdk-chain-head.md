# The SDK follows one verified head

**Problem.** A certificate stays valid after a restore has lost its block. The SDK inferred a restore from the size of view numbers, asked two producers for
unproven header hashes, and cached the result for a second. Pruned headers, three connection resets or a silent URL each made it accept a lost receipt or time out.

**Decision.** The client keeps the highest block that it has verified, with the generations of the proven registry. Three rules replace the guesses.

1. A certificate from before a generation's view floor is void above that generation's lock. This needs no header query, so pruning does not matter. A block that survived above the lock gets a later certificate.
2. An answer counts only against a head that two producers supplied after the call began.
3. The head never moves to another chain. If it is lost, the client stops with `chain_mismatch`.

| Question | Options | Choice |
|---|---|---|
| Freshness of a new payment's receipt | Rule 2 for each batch costs quota, and `attemptTimeoutMs` beside a silent URL. Comparing the block's timestamp with the client's clock trusts two clocks. | None is needed: a block with a transaction that the call has just signed is later than the call's start. A random part of `expiry_time_ms` keeps those bytes from having existed before. |
| A rollback of every disk, after which the chain has passed the head | A header query for each batch; or the head as a parameter of the submission | The parameter. An honest producer refuses before anything is paid, and must prove its other header. It also refuses while its chain is lower; the first version let one batch through, until a review objected. The client then stops once two producers have stayed below its head for `attemptTimeoutMs`. |
| Remember that a URL is silent, and stop waiting for it? | It removes 4 s from each read beside a silent one of two URLs. But a slow honest URL that has just returned is then ignored, and the other can replay. | Only within one call or stream |
| A new client gets a lost chain from one URL and the generation from another | Failing would let one liar block every client. Preferring the higher generation would let retired keys replace a chain. | Within an epoch, the current validators have certified the generation, so the replay is rejected. Across conflicting hand-overs nothing is preferred: `chain_mismatch`. |

**What went wrong.** The first version skipped a producer whose certificate was invalid. After a restore that lost a hand-over, a liar could teach a new client that hand-over, under which every honest
certificate of the same epoch number is invalid, and so become the only available producer. An invalid certificate now makes the verifier compare the producer's hand-overs with its own.

It also waited beyond `attemptTimeoutMs` only for two exhausted quotas. During a recovery every honest producer is `not_ready`, which left a liar as the only answer. Two such refusals now count too.

A review then showed that three or more URLs need no such fallback, since two answers tolerate one silent URL. The head now always needs two of them. The cost is that a client with one live URL of three cannot read.

One URL's permanent refusal also ended a call once the other had timed out. On a loaded machine that let a liar fail three tests, so a refusal needs two producers again.

**What remains.** With two URLs, one can replay a lost chain while the other is unavailable for `attemptTimeoutMs`. The client receives the same bytes from an honest URL beside a silent one, so it must
either trust that URL or let one silent URL block every read. Heads that a read quorum signs with the client's challenge would remove that choice; they are not built.
