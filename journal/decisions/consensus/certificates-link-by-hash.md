# A peer's certificate must link to the final headers

## Problem

A node compared a certificate with its headers only if it committed a final height. One of a [longer fork](../../bugs/consensus/longer-fork-aborts-nodes.md) was adopted and relayed first, and compared later.

## Rule

`CertificateLinker` is the only path from a peer's message to the node's certificates. It withholds each one that would have an effect until parent hashes lead from its committed block to the last final header,
or to the block of the highest finality certificate. It asks the sender for those headers, so validators now answer their upstreams too, twice a second.

## Options

Only the last was built. The others were rejected by argument.

| Option | Objection |
|---|---|
| Replace the abort by a refusal | The certificate is the highest by then, has been relayed, and can be a validator's lock. The chain would halt, and no restart would help. |
| Compare final headers when a link opens | It relies on the longer fork's node to refuse, and delays every link |
| Require the link always | After a power cut, no node may have the headers. Holders compute them from their blocks, but only once they have the certificate. |
| Accept after a timeout | The fork's node bans its peer for 5 s at each conflicting certificate, so it would cause that timeout itself |
| **Require the link while the chain runs. Otherwise also accept from a sender whose finality proof for the next height, or lack of one, shows no conflict.** | A lying sender can pass that check |

A chain runs if a certificate has covered the node's challenge, and something has become final within 15 s.

## What remains

A node whose chain does not run can still adopt another chain's certificate: from a liar, from a peer that has pruned the next header, or if its own headers end before the fork.
It appends nothing that conflicts and does not abort, but needs a restart, or an empty directory if it has voted there.
