# A newly created voting record forked the chain

**Found by** a model tester of the known issues. A replaced host ran `cluster up` without `--replacement`, or `--initialize` again, while
another was down. One nonce got two receipts.

**Cause.** The mass-restart rule trusted a record for existing, although a new one knows nothing of its key's votes.

**Fix.** A record without signatures counts as an empty disk once its validator knows of a quorum certificate, as from a Join's base. It
can sign only a Join on the genesis, which needs the [endorsements](rolled-back-disk-images.md) of holders that know no later block. A
key that was admitted later may do so on the base of an epoch. `--initialize` also refuses a key whose start id file shows that it has
signed. A first-launch flag was rejected, because it can be repeated too.

**Tests.** `new_records` and `no_unused_check` in the model, `RollbackTest.NewRecordsCountAsEmptyDisks`, and
`test_new_records_are_useless_after_the_genesis`. Both variants of the tester's script now halt.

**Cost.** A validator that missed the first view, or has just been admitted, counts as an empty disk until it has caught up once. With other
lost disks, that halted 3 of 500 random scenarios. They now sign a recovery, but only if such a validator abstains and the honest ones with
records are no quorum.
