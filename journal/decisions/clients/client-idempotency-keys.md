# One stateless payer for one key or a million

**Problem.** The commands imitated a key with a nonce sequence for each deal, a search of whole statements, a file of signed redemptions and marks in the
expiry height. Each left a listed double payment. The ledger now deduplicates ids, so the question was the smallest client that follows attempts safely.

**Decision.** `Payer` alternates two batch steps: submit the chosen attempts, then look up those that failed or were imported. The rules are pure functions in
`payment_attempts.cpp`, which drafts, cosigners and payouts call too. It blocks; a payout gets its throughput from several threads.

| Rejected | Why |
|---|---|
| An asynchronous state machine on the protocol thread | Signing and comparing would share the one thread that limits a client. |
| A look-up before each payment | A second round trip, for a case that the receipt of attempt 0 answers. Drafts and cosigned commands do look up, since they must choose every signer's attempt. |
| An id proof only for failures | One mode less to test if every look-up has one, and `unused` is then proven too. |
| One producer's proof of a failure | It can be old, and hide a correction. Two are asked, and the newer counts. It must also be no older than the failure's receipt. |
| Retrying until an attempt applies | A wallet without funds would use up its 65,536 attempts. A call makes at most one attempt that fails. |

## Cosigners

A format 2 signature covers all public keys and attempts, so they must be known before anybody signs.

| Option | Result |
|---|---|
| The drafter names every cosigner's key | A counterparty could use up a wallet's future keys. Kept only as a proposal, which `sign` replaces. |
| A separate command to join a draft | A further round trip in the common case of two parties. |
| `sign` records the signer's keys, and signs once all are known (chosen) | One pass for two parties, or if the draft guessed right. Otherwise early signers repeat it. |

The reviewed digest therefore omits public keys and cosigners' attempts. A command that holds all signing keys gives its key to every cosigner. Without that,
reordered rows or a second issuer would pay again under another wallet's key space.

An issuance has no second signer, and the role can move. Requiring `--issuer` after the registry's second change, as nonces do, would refuse most development
clusters. So a key may omit the sender only if it is wallet 0: two such commands always share it.

## What remains of nonces

A `legacy` wallet still takes an unused nonce and a random reference. Without the marks, a command cannot tell its retry from an equal payment that has the same
`--reference` and took the same nonce while it ran. It fails with `possible_duplicate` instead of paying, where 0.2.1 moved on. The library still moves on if the caller
has no `on_signed`, or the receipt precedes the call, because no retry can exist then.

Two limits have no fix with nonces:

- A transfer of 0.2.0 with a random reference has the same bytes as one whose caller gave those 32 digits. A retry that omits the reference is either its retry, or
  another payment that reuses the nonce. Success would be wrong for the second, and a conflict for the first. `reference_required` names the outcome and pays nothing.
- Two drafts of a `legacy` wallet draw one nonce once in 2^22 pairs. The second fails with `nonce_conflict`. If they are equal in every field and in a given
  `--reference`, they are one payment, as with `--nonce`.

## Measured

`bench --rate 3000 --seconds 2 --exchange-every 9` on four producers and four validators applied 6,000 of 6,000 transfers with each form of keys, over both protocols.
The p99 was 127 to 142 ms in the binary protocol and 150 to 164 ms over HTTP, with nonces (136 and 158 ms) inside those ranges. That is one run each, on a shared machine, and no capacity test.

## Attempt ids came back

Deleting `--attempt` with the other retry logic was a mistake. A model reviewer showed that two equal commands of a `legacy` wallet with one `--reference` can choose one nonce,
time out, and then both report the one payment as their own. Drawing such nonces at random would leave a collision in 2^22 pairs, and fill the wallet's nonce tree. So a command
with a caller's reference again draws an attempt id, which now salts the signature of its first transaction too. One test then covers every case: a transaction is the command's own
exactly if signing it again with that salt gives the same bytes. Without the key that signed it, the command answers `possible_duplicate` and names the outcome.

## The attempt id moved into the transaction

A salt can be tested only by a holder of both the id and the key. That left three regressions against 0.2.1: equal concurrent commands failed (6 of 8 in one run), a retry
after a key rotation did not recognize its own payment, and equal drafts that drew one nonce both succeeded. A draft also ignored `--attempt`, and a retry without the
key wrote the other payment's `--receipt` before it failed.

| Option | Result |
|---|---|
| Take another nonce whenever the salt differs | Pays twice after a retry without `--attempt`. Not built. |
| The id is a prefix of the first signature, as in 0.2.1 | Survives a rotation only if the first transaction executed, and shows nothing about other commands. Not built. |
| A flag in the draft file | Equal drafts of one millisecond have equal bytes. Not built. |
| The id and the nonce's origin are in `expiry_height` (chosen) | 8 of 8 commands pay, and the cases above pass. The salted signing is deleted. |

Two rules remain. A transaction with an attempt id accepts only a receipt with that id. A command takes another nonce after an equal transaction of its own lifetime only if a client chose that
one's nonce, which no retry does. So a retry with a missing or mistyped id never causes a second payment.

The cost is that these transactions expire only by time, like those with keys, so only a cancellation of the nonce proves one void. Two ids collide once in 2^56 pairs.
A draft whose retry executed without `--attempt` answers `possible_duplicate`. Drafts that 0.2.1 wrote have no id. One with a drawn nonce answers the receipt of an equal transaction with another expiry height with `possible_duplicate`,
also if that was its retry. If the heights are equal too, the two files have the same bytes: submitting both cannot be told from submitting one twice, which must return the receipt.
