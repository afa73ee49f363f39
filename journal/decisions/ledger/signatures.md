# Ed25519 in eight lanes

> Later: [Three backends](curve-backends.md) replaced the fallback to libsodium, and added tables for busy keys.

2027-01-08. Times are CPU time on a shared AMD EPYC machine with a load average of 25 on 32 logical cores, from
`signature_benchmark`. All rows are from one run.

## Problem

A transfer costs about 5 µs apart from its signature, which libsodium verifies in 78 µs and makes, with its key, in 33 µs. At
150,000 transfers a second on one machine, ingress alone would take 12 of 32 cores and the load generator 4, beside 16 for the
profile `dev`. On the reference deployment, verification was the largest part of a producer's CPU, and producers whose hosts
were short of CPU [delayed every block](../proving/proof-scheduling.md).

## Roofline

A verification is about 3,150 field operations: 265 to decode the key, 1,830 in 252 doublings, 600 in the additions of the key's
multiples, and 450 for the base point. With IFMA, one multiplication of eight elements is 50 multiplier instructions and about
50 others, with its carries. At two multiplier instructions a cycle that is 25 cycles, so 10,000 cycles a signature: 3 µs on a
core of its own. SHA-512 and two scalar reductions add 0.7 µs.

## Options

| Option | Verdict |
|---|---|
| A library | Debian 12 packages no C or C++ Ed25519 with vector or batch verification, and conda-forge has no build of Intel's cryptography primitives. |
| Batch verification by a random linear combination | Not built. It equals single verification only under a cofactored rule, so the rule of every node would change, and processors without IFMA would need a second new implementation. One bad signature also forces a search of its batch, at an attacker's choice. |
| Eight independent verifications, one in each lane | Chosen. It evaluates libsodium's equation, so libsodium stays the implementation on other processors and the oracle of the tests. Invalid signatures cost the same as valid ones. |
| Cached tables for busy senders | Not built. It would cut the hot wallet's 3,150 operations to 900, which saves 0.3 cores in the whole cluster at 150,000 a second, for a cache that untrusted keys can churn. |

| Operation, µs each | libsodium | Lanes, list of 1 | 8 | 64 | 1,024 |
|---|---|---|---|---|---|
| Verify | 78.5 | 63.3 | 8.5 | 6.1 | 5.8 |
| Derive a key and sign | 32.7 | 22.4 | | 2.9 | 2.9 |

Even a list of one is faster, so there is no threshold. The result is 1.6 times the roofline, on cores that other processes
shared. I stopped there: verification is now about as expensive as the rest of a transfer.

## Details that mattered

- The multiplier reads 52 bits, and the sum of two reduced limbs can have 53. Products therefore stay unreduced through the
  additions, and are carried once before the next multiplication. The types `Element` and `Factor` make a missing carry a
  compile error.
- One row of the base point's table is one vector: lane i holds the multiple i + 1. A look-up is a permutation in registers,
  so signing has no secret-dependent address, and serves real keys as well as development keys.
- Small order is tested by two doublings instead of a list of encodings, and every curve constant is computed at start.
- The signer derives the public key itself. Signing one message under two claimed public keys would reveal the secret scalar.

## Checks

The tests compare with libsodium: signatures byte for byte, every flipped bit, all 64 combinations of small-order components in
the key and the commitment, all 38 encodings of y >= p, and chosen scalars and keys with long runs of bits, against a
double-and-add made of libsodium's point additions. They passed under 60 further seeds. `ed25519_bulk` fuzzes the same comparison.
