# The SDK follows one verified head

[Header hashes](current-chain-by-hash.md) have since replaced the rules about views.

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

## No fallback to one answer

With two URLs, one could still replay a lost chain while the other was unavailable for `attemptTimeoutMs`. The same fallback served the second page of a stream, the second status of a nonce and
the balances of a statement, with any number of URLs. The argument for it, that the client cannot tell a slow honest URL from a silent liar, only shows that it cannot answer.

| Option | Verdict |
|---|---|
| A longer wait | The same wrong answer, later |
| Accept any receipt above the confirmed head | Unsafe: a restore after that confirmation can have lost it. Only a transaction that the call has signed dates its block. |
| Two answers always, or `answer_unconfirmed` | **Chosen.** It deletes the rules for when a producer counts as unavailable, and each call's set of such producers. |
| The same for the head that a first payment is signed against | A stateless worker with two URLs could not pay while one is down. So that head may come from one of two URLs after `attemptTimeoutMs`, and confirms nothing. If it is lost, the ledger skips the transaction for its generation. |
| Trust one URL once another's answer has failed verification | A liar can make an honest state look too low. **Chosen** only for a second query that exposes the liar: by a block that the confirmed head shows to be lost, or by a page that does not advance. |

The cost: with two URLs, one outage fails every read and every repeated key. `http://host` and `http://host/` counted as two producers, and now count as one.

## Lost hand-overs

The suspicion was right. All answers shared one verifier, so the first URL to answer could teach it a hand-over that a restore had lost, and every honest certificate then conflicted with it.

| Option | Verdict |
|---|---|
| Prefer the chain with the higher generation | Retired keys and one URL could replace a chain |
| Replace the verifier's epochs once two other URLs agree | A proof that was verified under the old epochs would be judged by the views of the new ones, and could pass as current |
| Verify each head on a fork of the verifier, and merge the fork of two compatible answers | **Chosen.** One of the two is honest. The epochs only grow. Added currencies are merged likewise, so a lost one cannot set a decimal count. |

Any other response can bring a hand-over too. The client then asks for a head for up to `attemptTimeoutMs`, and rejects the hand-over if that head voids it. If no head arrives it learns the hand-over,
because replacing a dead producer is itself one; a lost one then stops the client with an error. With two URLs a conflict stays `chain_mismatch`.

## A lock of 0

Rule 1 assumed that a block above the lock gets a later certificate if it survives. After `--declare-loss` the lock is 0 and no block does, so the SDK could read no earlier block. A chain of headers up to a
current certificate would prove survival, but has up to 1.7 million headers a day. Two producers must agree on the header instead, which costs two requests for each old block.

## The limit of one URL

Take a run in which an honest URL answers a new client, and a later run, after more blocks or a restore, in which the URL sends the same bytes. The client's inputs are equal, so its results are. No
signature in a response covers anything that the client chose, and a timestamp cannot replace that: a halted chain has an old one too, and a restore can follow within seconds. So a client of one
URL either reads nothing or can be given a replay. A new payment is exempt, since its block contains the client's signature.

This is a limit of what is signed, not of every protocol. [Read challenges](read-challenges.md) remove it, and have replaced the unconfirmed first head.

## Old producers

A producer of 0.2.1 reports no version, and proves its registry like a new one, so a new client failed only at a later step. Its first request now has the genesis as `known_block`, which those producers refuse by name.
