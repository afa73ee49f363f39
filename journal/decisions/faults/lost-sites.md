# Two lost sites of four

## Problem

With half of the holders gone there is no release quorum and no custody in three failure domains. A recovery replaces no holder, and a membership change
needs a final block. No procedure was written down or tested, and rebuilt holders could not reach each other at new addresses.

## Options

Compared by argument; only the last was built.

| Option | Verdict |
|---|---|
| Governance removes holders in a recovery | The survivors cannot tell a destroyed site from a partition, and clients verify the membership through final headers. It would be a second trust root for reads and releases. |
| Lower the quorums during a halt | Two halves could both release and answer. |
| **Rebuild the holders with their keys and empty disks** | No rule changes: each is an erased disk, which the protocol already handles. It needs copies of the keys. |

No block is lost. A custody certificate has signers in three domains, so one is in a surviving site. A release quorum has over two-thirds of the holders, so
survivors have the certificate of every released block, and are locked on every other final one.

Either side of a link may dial, so only the rebuilt nodes need the new addresses. `moved_addresses` maps addresses, not indexes, so an entry has no effect once the
membership has changed, and cannot misdirect a later holder of the slot.

## Can three sites survive another loss?

Not with one failure domain each. Two sites would remain, and a policy of two domains is invalid: the next loss of a site, with one lying signer
in the other, would leave a final block without a copy. The quorums alone would allow it: 8 of 12 holders are a release quorum and a read quorum.

An operator can split the sites into more domains, which the test shows to work with nine holders, at the price of that guarantee. Five sites survive two
losses in turn. For two at once, the rest must be a release quorum, over two-thirds of the holders, which takes seven sites; that case is computed, not tested.
