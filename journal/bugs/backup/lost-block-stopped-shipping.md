# A lost block stopped all shipping

**Found by** a model developer of the object stores, as a limit of their design.

**How it showed.** After every holder had lost an unshipped block, no later block or snapshot reached a store, and a disaster lost all of them.

**Cause.** A run of headers promised all blocks before it, so the shipper waited for the block for ever.

**Fix.** For a block that every holder has reported to lack, the shipper writes a marker under `gaps/` and continues. Every scrubber checks the marked blocks at each check of the heads, so the gap is reported
after a restart too, and is filled once the block returns. `download` omits a missing block below its snapshot, and reports an incomplete backup.

I rejected skipping after a timeout: a sharding, new or partitioned holder would publish gaps that another holder can fill, and that holder would take the run for complete.

**Test.** `BlocksAfterALostOneAreShipped`, an expected failure before; `MissingBlockBelowTheSnapshotMakesTheBackupIncomplete`; and `test_object_gaps.py`, which restores a later payment.

**Cost.** One more listing in ten steps of scrubbing. The `download` of 0.3.0 fails at a gap, and names the `--height` below it. Shipping still waits while a holder of the membership is down.
