# One Ed25519 implementation for three instruction sets

> Later: [One machine](../../measurements/one-machine.md) has runs on processors with only AVX2, and the code had a [review](../../reviews/curve-and-test-review.md).

2027-01-08. Times are thread CPU time from `signature_benchmark`, on a shared AMD EPYC machine with a load average of 20 to 45
on 32 logical cores. AVX2 ran there under `PROOFLEDGER_INSTRUCTION_SET_MAX`. No processor without AVX-512 was measured.

## Problems

- The [vector code](signatures.md) needed AVX-512 IFMA. Other servers paid libsodium's price, ten times as much.
- Single verification and key validity came from the installed libsodium, so a rule of execution could vary with its version.
  The check at start tested only one edge of the rule.

## Multipliers

The curve, the tables and SHA-512 are generic over the lane count. A backend supplies a few primitives and the multiplication.

| Option | Verdict |
|---|---|
| AVX2 integers, ten limbs of 25.5 bits | Not built. By count it takes 250 instructions for a product, and its operands exceed the 16 registers. |
| AVX2 doubles, five limbs of 51 bits | Chosen: 175 instructions. Two fused multiply-adds give both halves of a limb product exactly. The limbs are IFMA's, so all other field code is shared. |
| One lane of 64-bit integers | Chosen for single signatures and key validity. I expected it to equal libsodium, and it takes 20% less time. The check at start is gone. |

libsodium still makes single signatures and their SHA-512, both of which a standard fixes byte for byte.

## Results

Microseconds for each signature, as minimum / median of 15 samples from three alternating runs. "Hot" means that every other
signature has the same key. libsodium verifies in 47 / 67, and derives a key and signs in 29 / 44.

| List size | 1 | 8 | 64 | 512 | 64, hot | 512, hot |
|---|---|---|---|---|---|---|
| Verify, IFMA before | 43 / 50 | 5.7 / 6.9 | 5.3 / 6.1 | 5.3 / 6.5 | 5.2 / 6.5 | 5.2 / 6.2 |
| Verify, IFMA | 39 / 55 | 5.2 / 5.7 | 4.5 / 5.3 | 4.4 / 5.2 | 4.0 / 4.5 | 3.2 / 3.9 |
| Verify, AVX2 | 40 / 54 | 13.6 / 17.3 | 12.9 / 16.5 | 12.9 / 16.8 | 10.9 / 13.5 | 9.2 / 12.2 |
| Verify, portable | 40 / 52 | 38 / 51 | 37 / 49 | 36 / 49 | 27 / 37 | 24 / 34 |
| Derive and sign, IFMA before | 20 / 22 | 3.5 / 4.2 | 2.7 / 3.4 | 2.5 / 3.3 | 2.7 / 3.4 | 2.6 / 3.3 |
| Derive and sign, IFMA | 19 / 20 | 2.5 / 2.7 | 1.8 / 1.9 | 1.7 / 1.8 | 1.5 / 1.6 | 1.3 / 1.5 |
| Derive and sign, AVX2 | 30 / 32 | 6.6 / 7.1 | 5.2 / 6.0 | 5.1 / 5.5 | 4.1 / 4.8 | 3.9 / 4.2 |
| Derive and sign, portable | 24 / 33 | 19 / 27 | 18 / 25 | 19 / 26 | 14 / 20 | 14 / 19 |

A list of one is always verified by the portable code: AVX2 took 76 against 52.

Each change alone, as minimums with IFMA and lists of 512:

| Change | Without | With |
|---|---|---|
| SHA-512 in lanes | Sign 2.55, verify 4.64 | 1.82, 4.44 |
| Barrett reduction instead of libsodium's scalars | Sign 1.95 | 1.82; no measurable gain in verification |
| Signing digits of 6 bits | 2.23 with 4 bits, 1.88 with 5 | 1.78 |
| Deriving a repeated seed's key once, hot | 1.72 | 1.34 |
| A table for a key with 16 signatures in the list, hot | 4.35 | 3.20 |
| Base digits of 8 bits that share the key's doublings | Not isolated | By subtraction, most of the remaining 0.7 in verification |

The key's table lives for one list, so there is no cache to churn. Invalid signatures still cost what valid ones cost.

## Roofline

A verification under a new key is 2,900 field operations, and 590 under a key with a table. GCC compiles a doubling to 780
arithmetic instructions with IFMA and 1,240 with AVX2. At four a cycle and an assumed 3.5 GHz, the 252 doublings take 1.8 and
5.6 µs a signature, and a whole verification about 3.0 and 9.5. The minimums above are 1.4 times that. Hashing and scalars are
4% of verification and 14% of signing.

## What failed or was left

- Operation counts favored digits of 6 bits for a key with 256 signatures. That measured 3.47, against 3.18 with 5 bits and 3.21
  with 4, probably because of cache misses. All key tables use 5.
- `-fschedule-insns -fsched-pressure` slowed AVX2 verification from 13.2 to 21.8. Clang 22's code takes 19.0.
- `vpmullq` for the factor 19 gained 2% in verification and 8% in signing. It is a slow instruction on Intel processors, which I
  could not measure, so it was left out.
- Half-size scalars by lattice reduction would save a fifth of the field operations, since R must then be decoded, and add a
  scalar step of similar cost with IFMA. Not built.

## Checks

Every test and the fuzz target compare each supported backend with libsodium, with and without key tables. Under Valgrind, with
the secrets marked undefined, GCC's portable and AVX2 code for hashing, scalars and base point multiplication has no
secret-dependent branch or address. Valgrind cannot run AVX-512.

A review of `sign_randomized()` found that its nonce, `SHA-512(prefix, random bytes, message)`, was also the nonce of `sign()` for
the random bytes followed by the message. With a predictable generator and both signatures, the secret scalar follows. The random
bytes now come first.
