# A superseded directory was loaded although the home directory showed a later start

**Found by** a model tester of the operator's tools. It copied a cluster directory with its keys, recovered the copy, paid, and started the original.
Two final payments used one nonce. A return to directories of 0.2.0, after the key directory was redeployed, did the same.

**Cause.** The [copy of the start id](lost-start-id.md) was read only if `start_id_file` had no id and the data directory had one.

**Fix.** It is always read, and the later of the two ids counts.

**Cost.** After a copy of a cluster has run as the same user on the same machine, even as a rehearsal, the original needs a recovery.

**Tests.** `FallbackStartIdTest.StartWithAnotherExternalFileSupersedesTheDirectory` and `DirectoryWithoutAnIdIsSupersededWithoutTheExternalFile`.

`--initialize` does not refuse a key that only the copy knows. That is safe, because the start then ignores the new record:
`test_start_id_copies_void_new_records_on_erased_disks`.

**Review.** A model reviewer who did not write the change found the helper `roll_back_nodes` as strict as before. A rolled-back machine has an old copy of the start id too. Without the
removal of the copies, the rollback would be detected, and its tests would no longer reach the endorsements.
