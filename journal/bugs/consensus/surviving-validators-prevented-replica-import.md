# Restored holders did not import a replica's blocks if the validators had survived

**Found by** a model tester of the operator's tools. 0.3.0 has the same rule.

**Symptom.** Every holder was restored from a backup, the validators kept running, and a replica had every later final block. The draft failed with `block_data_missing` and with
`replica_conflict`, which named the same block as the kept and the abandoned chain. The chain stayed halted. With the validators erased too, the import worked, at the price of a generation.

**Cause.** `FinalBlockImporter` took a replica's certificate for one of a lost chain if the holder knew a certificate of a later view. Validators that have their voting records
certify later views within seconds, on their last final block. The other tests of `SurvivingReplicaTest` erase them.

**Fix.** Header hashes decide, as they do for a hand-over: a replica's chain is current if the holder has stored its last header, or its highest certificate commits it. Views decide only above that.
The import also continues until the holder has reached its catch-up height, instead of ending once it knows it. The chain then resumes without a recovery, and the draft reports `not_halted`.

The first attempt compared only the highest certificate. It failed once holders fetched the headers of a validator's certificate, because they then know their catch-up height without any block.

**Test.** `SurvivingReplicaTest.HoldersImportItsBlocksIfTheValidatorsSurvive`, the same `InALaterEpoch`, and `test_holders_import_the_blocks_that_surviving_validators_have_finalized`.

**Cost.** After a survey, a holder that is catching up reads one header for each replica at each update, and counts as importing until it has caught up.

If the validators have a later block than any replica, that block is lost, and the draft stops with `block_data_missing` until they are erased. The restore procedure did not name that step,
and now does. Restored holders [no longer store](restored-holders-stored-lost-headers.md) the validators' headers.
