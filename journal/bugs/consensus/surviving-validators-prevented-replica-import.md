# Restored holders did not import a replica's blocks if the validators had survived

**Found by** a model tester of the operator's tools. 0.3.0 has the same rule.

**Symptom.** Every holder was restored from a backup, the validators kept running, and a replica had every later final block. The draft failed with `block_data_missing` and with
`replica_conflict`, which named the same block as the kept and the abandoned chain. The chain stayed halted. With the validators erased too, the import worked, at the price of a generation.

**Cause.** `FinalBlockImporter` took a replica's certificate for one of a lost chain if the holder knew a certificate of a later view. Validators that have their voting records
certify later views within seconds, on their last final block. The other tests of `SurvivingReplicaTest` erase them.

**Fix.** A replica's chain is also current if the holder's highest certificate commits its last header. The header hash decides, as it does for a hand-over. The chain then resumes
without a recovery, and the draft reports `not_halted`.

**Test.** `SurvivingReplicaTest.HoldersImportItsBlocksIfTheValidatorsSurvive`, the same `InALaterEpoch`, and `test_holders_import_the_blocks_that_surviving_validators_have_finalized`.

**Cost.** None. If the validators have a later block than any replica, that block is lost, and no hash links the two. The draft then still stops with `block_data_missing`, possibly
with `replica_conflict`, until those validators are erased. The restore procedure did not name that step, and now does.
