# Availability

> Later: [Custody](custody.md) revises which attestations count.

Decided 2027-01-07.

## Problem

A valid proof says that a state is correct, not that anybody else can compute it. If validators lock on a block whose data
only a lying leader has, no other producer can build on it, and the chain freezes for good. Validators cannot check the
data themselves, because they never download it.

## Research

| Source | Idea | Use here |
|---|---|---|
| Arbitrum, "Inside AnyTrust" | A committee signs for data. The threshold is chosen so that one signer must be honest, and the key set is identified by a hash. | The same threshold argument, for three honest copies instead of one. The attestation binds the chain id and epoch, which select the holders' keys. |
| Autobahn, as described in the Stable and Hyli documentation | Each node has its own hash-chained lane, and consensus orders only hashes. A certificate for a lane's tip covers its whole history. | Lanes, so that the leader's link is not the ceiling. The chaining is moved to blocks: one certificate covers all ancestors. |

## What is certified

| Option | Calculated for 16 producers | Verdict |
|---|---|---|
| Each batch, before ordering, as in Autobahn | 3,200 batches a second, each with 8 signatures to verify, and one more round trip and fsync before a transfer can be ordered | Rejected |
| Each block, in parallel with proving | 20 certificates a second, off the critical path, since proving takes longer than an fsync and a round trip | Chosen |
| Erasure coding | Saves disk, but every producer executes every block and so needs all data anyway | Rejected |

The price of not certifying batches is that a leader can order data that others lack. That only stalls its own view: the
block gets no certificate, so it gets no vote and no lock, and after 0.8 s the others replace the leader.

Attestations use Ed25519 rather than BLS. Eight of them take 544 bytes of a proposal against about 100, but a validator
verifies them in about a third of the time of one pairing, and holders need no second key.

## Attestations go to every holder

Sending them only to the leader would save 14 of 15 messages. But every producer needs the certificate anyway, to show
outcomes as pending and to take over, and a lying leader could keep it to itself. All-to-all is 300 small messages a second
at each holder.

## A batch's hash covers its signature

The first format hashed only the content. A holder that fetched a batch by hash could then be given a wrong signature.
Rejecting that batch would let colluding holders finalize a block that honest ones refuse to sync; accepting it would
destroy the evidence against a producer that signed an invalid transaction. With the signature under the hash, a fetched
batch needs no other check.

## Recovery is the same path as fetching

Restart could have had its own replay loop over the log. Instead the producer asks for each final block by ordering id,
from its own disk first and then from peers. A corrupt record, an old disk and an empty disk are then one case, and the
path runs at every restart rather than only in emergencies.

## Censorship checks must not be usable against an honest leader

Followers replace a leader that leaves a batch unordered. Three ways for a lying producer to trigger that falsely came up
during design:

| Attack | Rule |
|---|---|
| Send a batch to everybody but the leader | Followers forward it before they complain. |
| Fill its quota at the leader with other batches | Quotas and queues belong to the sender of a batch, not to its author, so a forwarded batch uses the forwarder's. |
| Resend a finalized batch, which the leader remembers and followers have forgotten | A forwarded batch is ordered even if it was finalized before. Duplicates change nothing. |
