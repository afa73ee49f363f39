# A validator that starts late cannot restore a quorum (open)

**Found by** a model tester of the [fix for new voting records](new-voting-record-fork.md). Of four initialized validators, one started for
the first time after another had crashed or been removed. It never voted, so the chain stayed halted. 0.2.0 resumes.

**Cause.** `Voter::is_past_first_ballot` discards an unused record after the first quorum certificate. Its disk equals that of a replaced
host that was initialized again after its key had voted, so trusting it brings that fork back. A recovery resumes the chain.

**Why no rule fixes it.** Take four validators, of which V1 lies, and producers that hide a certificate. V1, V2 and V3 finalize a block that V0 misses. V2
crashes, and V3 is initialized again. V0 and V3 now have the same disks and messages as in the harmless history, in which V3 never ran. If V3 votes, V0, V1 and V3
finalize another block with a quarter of the stake faulty. Endorsements do not help, because the holders may lie. So a fix must give up that a new record
counts as an empty disk, or that safety holds whatever producers do. `no_unused_check` is the model's fork.

Only evidence outside the data directory could tell the two apart, such as a record that is created with the key and can never be created again. A key that is
copied to its host, as in every deployed cluster, has none.

**Test.** `LateValidatorTest.FirstStartRestoresTheQuorum` is expected to fail.
