# The cost of verification in the SDK

## Problem

The SDK verifies certificates of 4,000 validators in JavaScript, and a busy wallet sees about ten new ones a second. CPU times below
are from Node 20 with `@noble/curves` 1.9.8, on a shared AMD EPYC machine; repeats under load varied by up to 1.8 times.

| Step | First measurement | Change | After |
|---|---|---|---|
| Decompress one key | 2.2 ms, or 8.8 s for 4,000 | No subgroup check for each key, which its proof of possession covers; the sum is still checked. Only keys that sign are decompressed, once. | 0.52 ms; the first receipt takes 1.4-1.9 s |
| Sum the keys | 15 µs each, or 42 ms for 2,800 | Add and subtract the difference from the previous signers | About 1,700 additions for independent 70% samples, the benchmark's case; none for equal signers |
| Verify the signature | 61 ms, of which 19 hash to the curve and 5 decode | Cached by certificate, running checks included | 0.10-0.15 ms for a whole receipt on a hit; 49-87 ms on a miss |
| BLAKE3 of 64 bytes | 9.6 µs | Copy a keyed state into one reused hasher | 3.9 µs |
| Ed25519 signature | 942 µs with noble | `node:crypto` | 51 µs |

Ten pairings a second would block the caller's event loop for over half of the time, so they run on one worker thread. That saves
no CPU.

## The queue of pairings

I expected signing to limit a batch. In a trace of 40,000 payments with 32 requests in flight, producers answered in 0.2 s, and the
answers then waited up to 6 s for the worker thread. Requests had about 300 rows and two certificates each.

| Requests in flight; delay for each active one | 40,000 payments | Requests | CPU |
|---|---|---|---|
| 32; 4 ms | 19.2 s, with the profiler on | 94 | 17.2 s |
| **8; 15 ms** | 9.1 s | 63 | 14.5 s |
| The same, signing in libuv's thread pool | 8.9 s | 51 | 14.6 s |

These are single runs at a load average of 75-85, so only the trace is firm: in the last run, the sampled answers waited under 1 s. With few slots,
requests grow when verification falls behind, and the number of certificates for each payment falls. The thread pool gained nothing
measurable, so it was removed. The main thread's largest remaining costs were signing (3.7 s) and garbage collection (3.0 s).

The thread pool came back after a profile at a load average of 30, where the main thread was never idle. Three alternating
processes each paid three batches of 15,000: 2.8-3.5 s without the pool and 1.9-3.1 s with it, and 4.7-5.9 against 4.0-5.6 s of CPU.
What remains on the main thread is spread out: garbage collection 17%, BLAKE3 16%, then the codecs.

Not built: verifying only the newest certificate and following parent hashes back. The SDK would then return receipts whose own
certificates it had not checked, and that might fail offline.

## A stream of small blocks

The benchmark streamed one batch, which has few blocks. Real history has a certificate for every block, and the stream checked them one
at a time. These are three alternating runs over the same 20,000 outcomes in 798 blocks (`bench --rate 500 --seconds 40`, 8
validators), at a load average of 50 to 76 on 32 cores.

| Verifier | Wall time, s | CPU time, s |
|---|---|---|
| `@noble/curves`, one thread | 37.5, 36.4, 35.1 | 29.6-35.3 |
| `bls-eth-wasm`, one thread | 8.8, 8.8, 9.3 | 9.1-10.1 |
| **`bls-eth-wasm`, up to four threads** | 6.6, 6.0, 6.7 | 9.2-10.4 |

`bls-eth-wasm` is the mcl library in WebAssembly: 6.3 ms for a signature, 0.26 ms to decompress a key and 3.6 µs to add one. A binding
of blst was not tried, because the nodes use that library and the SDK is the independent check. The threads gained less than I expected;
the machine had no idle core. Proofs are verified in groups that double in size, so forged certificates still cannot cost many pairings.

## What the test vectors found

The C++ side rejected a receipt of epoch 0 above that epoch's last height, in a file that also had the hand-over. The SDK accepted
it, because it read hand-overs only when a certificate needed them. It now verifies all that a file has.
