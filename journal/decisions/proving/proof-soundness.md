# Proof soundness

Decided 2027-01-07.

## Problem

Validators see no transaction, so everything they know about a block comes from a proof that every producer may be
lying about. The proof is a stand-in, and burning CPU proves nothing: a liar can burn it too. The stand-in therefore has
to fail in the same places as a real proof system and in no others, or the tests would pass for the wrong reason.

## What others got wrong

| Source | Finding | Consequence here |
|---|---|---|
| 7Block Labs' summary of Succinct's January 2025 SP1 advisory | A recursive proof was not required to represent a complete execution, so a partial one passed. | "Complete" is not a flag that a verifier can forget. The validator compares both ends of the statement with the boundary checkpoints of headers, and a mid-block checkpoint never equals one. |
| CVE-2026-40323 (SP1 6) | One quantity came from two witnesses, and nothing checked that they agreed. | The witness carries no root, count or header that the prover could derive. The old state root is computed from the multiproof; the header is computed from the execution. |
| RISC Zero's `ReceiptClaim` and `join` (docs.rs, risc0-zkvm) | A claim is a pre-state and a post-state, and joining two receipts of a session gives one. | The same shape: a statement is a context and two checkpoints. |

## Who signs

| Option | Verdict |
|---|---|
| The producer signs after burning CPU | Rejected. "Every producer lies" could not be tested, because a forger and an honest producer would be indistinguishable. |
| Validators re-execute a sample | Rejected. Validators may not see transactions. |
| A separate process re-executes and signs with a key that no producer holds | Chosen. A producer has free use of honest provers, exactly as it would of a real proving algorithm. |

The one assumption is that proving keys stay secret. The README says so.

## How a segment is tied to the ordered data

Holders attest an ordering id, so the proof must show that the executed transactions are the ones under that id. Segments
have 32 transactions under the `reference` profile, while one producer's 5 ms batch at peak has about 47.

| Option | Cost, calculated for 150,000 transfers/s and 16 producers | Verdict |
|---|---|---|
| Segments are whole batches, and the id commits to batch hashes | Batches of at most 32: 4,700 signed batches a second for each holder to verify, and the batch size would depend on the proof profile | Rejected |
| Segments cut batches, and the checkpoint carries the hash state of the open batch | The proven program would have to know about lanes, positions and batch signatures | Rejected |
| The id commits to one flat Merkle root of transaction hashes, and to the batch list as an opaque hash | One more tree for each block, about one multi-buffer hash for each transaction | Chosen |

With the flat root, a checkpoint carries the hash of two Merkle frontiers (data and outcomes), and the segment that
executes the last transaction checks the data root against the descriptor. Lanes are then only a way to move data.

## A verified proof can still be useless

A prover has no state, so it proves any range from any state. A lying producer can get a real proof of "transactions 64
to 96 of block 7" from an invented balance. Such a proof cannot be merged with its neighbours, so safety holds, but a
leader that trusted it would never finish block 7. My first plan was for the leader to compute the true checkpoint at every
lease boundary. That costs 15 extra tree updates in each block, and a rewind after each takeover, to guard against something
rare. The leader instead compares adjacent checkpoints, which is free, and computes the true one only when two differ.
It then knows which sender lied.

A related trap: an honest producer that resent such a proof to a restarted peer would get itself banned. Producers
therefore resend only proofs that they made or that link to their own headers.

## Segments stay within one block

Letting segments span blocks would help the `stark` profile, where a merged child costs 5 s and 50 ms blocks could never
be merged fast enough. But a proposal needs a proof that ends on a block boundary, so the scheduler would have to plan its
cuts around future proposals. The simpler rule is that the block interval is at least the cost of one merged child, and
that a proposal may carry up to four proofs. Under `stark`, pending outcomes then take up to 5 s.
