# A recovery could replace a final block whose data a holder has

**Fixed** by the [kept blocks of a generation](../../decisions/consensus/generations.md#kept-blocks). The rest is the first analysis.

**Found by** a model developer, who reran [a backup across a hand-over](../backup/backup-across-handover-fork.md) with a pause after the hand-overs. The backup
reported `final_height` 1630, a recovery with `--accept witnesses_missing` locked 1630, and a payment of block 1633 was replaced.

**Cause.** A backup copies the blocks last, so it has those that became final while it ran, without their headers and certificates. That backup was
not kept, but `test_uncertified_blocks.py` builds the same state: with the payment's receipt, the recovery keeps the block, so its data suffices. Without it,
the lock is below the block. A restarted leader proposes the tail on its own disk again, but not that on another holder's.

**Why the lock does not cover stored blocks.** These options were compared by argument.

| Option | Verdict |
|---|---|
| Lock the blocks with custody | Custody certificates are not stored, and here one holder has the block. On disk, a final block looks like an abandoned fork or an unprovable block. |
| Lock the highest stored block | If that is unprovable or a lie, the chain stays halted. If it is a fork, it replaces the final block all the same. Block 1633 followed a membership change, so the recovery's epoch could never have certified it. |
| Copy the certificates last | The backup would show final blocks that it lacks, and its recovery would stop with `block_data_missing`. |

**What changed.** The README said that only blocks on no reachable disk are replaced, which was false. It now names the certificate, and so does the
backup's manual. `witnesses_missing` says that blocks above the lock can be replaced even if a holder has their data, and up to which height one has loaded them.

**Tests.** `test_recovery_locks_a_final_block_that_is_stored_without_a_certificate` checks the warning, and is expected to fail on the lock.
`test_receipt_keeps_a_block_that_is_stored_without_a_certificate` passes.
