# Execution rules, version 2

2027-01-08. Three faults needed changes to what execution computes: the [nonce limit](nonce-tree.md), a leak through sibling hashes,
and a rule that varied with libsodium. Stored chains have to replay, and stored receipts to verify.

## Where the version is

| Option | Verdict |
|---|---|
| A header field | Changes the header hash, the header store, receipts and both verifiers, although none of them executes anything |
| Activation by governance | A chain without governance keys could never get the fixes, and the default would stay unsafe |
| A height in the configuration | Producers that disagree on it compute different roots |
| **The top byte of the descriptor's transaction count** | Chosen. It was always 0, the ordering id binds it, and only holders and provers read it. |

The header does not say which version its block had, so a prover cannot enforce that versions never fall. The rules are
therefore defined for any sequence, and the property tests draw a version for each block. A faulty leader that orders an old
version makes some transactions skip, which it could do by censoring them, or leaves new accounts without a salt, which the guard
below catches.

## The sibling hash

A leaf held a key, a balance and a nonce. With one custodial key, a token for one wallet found its neighbor's balance in 2 s, by
hashing guesses. Payouts had cancelled one random nonce as a salt, which protected only wallets that paid files.

| Option | Verdict |
|---|---|
| No proofs for scoped tokens | The SDK and every wallet command start from a proof |
| Provers attest balances, without siblings | No change to the state, but every balance query would occupy a prover, and take 256 KiB under `stark` |
| Each transfer mixes its signature into both accounts | The attacker pays its neighbor one cent and knows the salt. Idle accounts stay exposed. |
| Salt all accounts in the first new block | No segment can prove 40 million changes, and the descriptor cannot carry a secret |
| **A fixed salt in each leaf** | Chosen. It costs a transfer nothing: the leaf had 12 unused bytes. |

A genesis draws the salts. An opened account's comes from the opening signature and the batch list, so neither the registrar nor
a validator knows it alone. Stored accounts get theirs from `salt_accounts` transactions, which XOR, so that rollback needs no log.
Until then, a producer refuses a scoped token any proof with an unsalted sibling subtree.

The salt has 64 bits, because a record is one cache line. Those 8 bytes came from storing the modification count in the
finalized copy, and the nonce set's index in place of `next_nonce`. A separate array for 96 bits would add 0.9 GiB at 40 million
accounts, and two cache lines to each of the tree's eight-record buckets. Testing one guess of one balance takes 2^63 hashes, or
3,500 core-years at 12 ns each.

## Key validity

libsodium before the fix of CVE-2025-69277 passes points of order 2 L as being in the main subgroup. A membership change with
such a key applied on some producers and was skipped on others.

Neither version's rule can be called that of version 1. An honest producer with the fixed library never admits such a change, so
a stored block that has one almost certainly applied it. Execution therefore accepts the orders L and 2 L, which is harmless:
signature verification allows mixed-order keys. The commands accept only L. Both tests now rest on `[L + 1] P = P`, which
no library version affects. The test passes with Debian's fixed 1.0.18, and with conda-forge's 1.0.18 and 1.0.22.

"Almost certainly" left one history that did not replay: a producer with the old library admitted such a change, provers with the
fixed one skipped it, and the chain resumed once the producers had the fix too. `tests/fixtures/skipped-change.tar.xz` is that
chain. Now the certified header decides: if its `next_membership_hash` is unchanged, a block of version 1 rejects keys of order
2 L. A block has one change at most, so that suffices, and the header cannot excuse any other difference.

An audit and the recomputation of results know the header beforehand. A producer may execute the block before it learns the
header, so it needs a rollback in any case, and has only that path: it applies the change, and executes the block again when
a final header or a view's base contradicts it. Provers need no choice, because a certified block is not proven again.

Key validity and single verification have since moved to [the project's own curve code](curve-backends.md).
