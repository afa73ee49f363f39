# Batch verification under the cofactorless rule

2027-01-10. It follows [three backends](curve-backends.md).

## Problem

On 32 cores with AVX2, a transfer took 80 µs of CPU, and its two verifications, by the producer and the prover, about half of that.
[The first entry](signatures.md) rejected a random linear combination, because it misses errors of small order and so would change the rule.

## Design

The error of a signature is `E = R + [h]A - [S]B`. It is the identity exactly if both of its components are.

- **Prime order.** Eight times the sum of all errors, with weights of 128 bits from a hash of the list, is the identity. Pippenger's method computes it, with
  another digit of one scalar in each slot.
- **Small order.** That component is the one of `R + [h mod 8]A`, so each signature needs one test for the subgroup of order `L`. A multiplication by `L` would cost as
  much as the whole verification. This test takes two exponentiations.

The curve's group is Z/8 × Z/L. In Montgomery form, a point is even exactly if its `u` is a square, and that root gives its preimage under the 2-isogeny from
`Y² = X (X - A - 2) (X - A + 2)`. That curve has the group Z/2 × Z/4 × Z/L, and the isogeny's kernel (0, 0) is no double. So one character of order 4 is 1 on the kernel and on Z/L, and
nowhere else. It is a Tate pairing with a point `Q` of order 4, whose values are fourth roots of unity and so lie in the field. Miller's function is the square of the tangent at `Q`,
divided by the vertical through `2 Q = (A + 2, 0)`. The tangents have the slopes ±2 ± √(A + 2). I selected the right pair by comparing all with a multiplication by `L`, on 120 random points.

A signature that fails either check is verified by itself, as before. I concluded that a wrong constant could only cost time, which a review refuted: it could also accept an invalid signature. One did cost time: my first slope
failed half of all valid signatures. `OneSumConfirmsAllRightClaims` now tests that.

A key with 64 signatures in one list gets a table with digits of 8 bits, and the last 16 of those are kept. Building one costs less than verifying its 64 signatures singly, so churn gains an attacker nothing.

## Options

Multiplications for one signature, calculated, with a square as 0.7 and lists of 256 keys:

| Option | Count | Verdict |
|---|---|---|
| Single verification | 2,690 | Kept for under 40 keys, and after a failure |
| Half-size scalars | 2,190, and a scalar step | Not built |
| A sum by Straus's method, with the subgroup test | 1,940 | Not built |
| **A sum by Pippenger's method, with the subgroup test** | 1,570 | |
| The same under a cofactored rule | 1,190 | Not built: another rule for every node and client |
| Subgroup tests of 128 random subset sums | No gain below about 1,000 keys | Not built |

## Results

`signature_benchmark`, µs for each signature, before and after. They are minimums of five samples, on a shared machine while the core's other hardware thread was busy. With half
of a list under one key, both changes apply; the rows without show the sum alone.

| List | AVX-512 IFMA | AVX2 |
|---|---|---|
| 64 keys | 6.0, 6.0 | 15.8, 14.6 |
| 256 keys | 5.7, 4.8 | 15.8, 12.1 |
| 512 keys | 6.4, 4.5 | 15.8, 11.7 |
| 256, half under one key | 4.0, 3.3 | 11.1, 8.5 |
| 512, half under one key | 3.8, 3.2 | 10.7, 8.1 |

That is 17 to 29%, less than the calculated 40%: the four exponentiations are chains of dependent squarings, and IFMA's buckets take 12% for their transposes.
Longer lists gain more, so `verifier_batch_size` has doubled.

**The cost:** a list with one forged signature is summed and then verified singly, which takes 1.7 times as long as before by these figures. A list at ingress has one client's transactions.

## Members' keys

Sixteen producers seal 3,200 batches a second, and each checks the signatures of all. With 16 real producers at 60,000 transfers a second, the threads that check batches took a quarter of a producer's CPU time,
and custody attestations 8% of its protocol thread. Both now use a table that is kept for each member's key: 15 µs instead of 51.

## Signed messages

A transfer's message has two whole blocks and a partial one. BLAKE3's vector code now takes the whole ones. The scalar code's share of a producer's profile fell from 1.4 to 0.4%, and
of the load generator's from 7.1 to 4.1%.
