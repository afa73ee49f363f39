# Deriving 40 million development keys

> Later: Processors with AVX2 now have [vector code](curve-backends.md) too.

## Problem

The genesis accounts of 40 million wallets are too large to copy to 16 producer hosts, so each host derives them from the
wallet seed. With one libsodium key pair for each wallet, that is 11 to 18 CPU-minutes on every producer host, while a
hundred other hosts wait.

## Options

Times are CPU time for one key, on a shared AMD EPYC machine whose speed varied by 1.6x between runs. Each figure is
beside libsodium's in the same run.

| Option | µs | libsodium, µs | Gain |
|---|---|---|---|
| A table of 21 x 4,096 points, 21 additions for each key, and one inversion for each batch | 7.1 to 8.9 | 22.3 to 26.7 | 3x |
| The same, with the multiplication's carries after its sums | 9.2 to 9.3 | 26.6 to 27.0 | 2.9x |
| The first, with each table entry aligned and prefetched two keys ahead (chosen) | 5.1 to 5.2 | 25.6 to 25.8 | 5x |

My first guess was that the serial carry chain made the first option slow. Changing it gained nothing: the time went into
cache misses, although one digit's table is only 512 KiB.

Two options were not built:

- Consecutive scalars would need one addition for each key. Such keys have no Ed25519 seed, so libsodium and the
  TypeScript checker could not sign with them.
- AVX-512 IFMA could do eight additions at once. It needs a second implementation and dispatch, for a step that is off the
  critical path.

## Decision

The keys stay standard Ed25519 keys of the same seeds, so no format changes, and a test compares 20,000 of them with
libsodium's. The table look-ups depend on the secret, which is acceptable only because these are development keys.

## Replaced

2027-01-08. The [AVX-512 signer](signatures.md) derives keys in constant time, so this second implementation of the curve was
removed; commit `9f88503` has it. A processor without AVX-512 IFMA now pays libsodium's price again.
