# Kept accounts follow from the last final block and its certificate

## Problem

Any copy can end after a recovery's kept blocks are final and before its start is: a replica, a store, a backup or a disk image.
The next recovery then [retired none of their wallets](../../bugs/consensus/kept-blocks-without-their-start.md).

## Options

| Option | Objection |
|---|---|
| Keep each kind of copy from ending there | Done for stores, with gaps. A disk image can end anywhere. |
| Always retire from the last final block's `certified_account_count` | Every restore would retire the wallets of its last final blocks. A test shows that. |
| Name the generation in votes | Changes the certificates that released clients verify. Not built. |
| **Retire from that count if the block's certificate is from a later recovery** | Depends on the clocks, as view floors do |

No block before the start certifies a retired account, so the count of a kept block is at most the lost start's `first_retired_account`.
A view floor is a Unix time in units of 4 ms, and views advance far more slowly. So a certificate whose view exceeds its block's timestamp by over 1 s follows a recovery that came after the block.
A holder that cannot read the certificate assumes one. The draft takes the highest certain count that over a third of the holders report.

The rule errs towards retiring. It also applies to a copy that ends just after a recovery with witnesses, or after a `--view-floor` [in the future](../../bugs/consensus/future-view-floor-retires-final-wallets.md).
That retires the wallets whose opening is final and not yet certified by a final block. No block of that chain has paid them.

## What remains

These follow from reading, and have no test. The second recovery still retires too little if:

- the last final block has rules version 3 or lower, which has no count, or over a third of the holders lack its data;
- its timestamp is not at least 1 s below the first recovery's view floor, as with a slow clock at the drafter.

The second generation's `lock_height` is that of the kept blocks, above the first loss. Clients compare header hashes, and not that height.
The history checker's `addresses` check reports a retired wallet at or below that height, so a workload with such a copy would need an exception there.
