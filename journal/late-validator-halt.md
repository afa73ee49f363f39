# A validator that starts late cannot restore a quorum (open)

**Found by** a model tester of the [fix for new voting records](new-voting-record-fork.md). Of four initialized validators, one started for
the first time after another had crashed or been removed. It never voted, so the chain stayed halted. 0.2.0 resumes.

**Cause.** `Voter::is_past_first_ballot` discards an unused record after the first quorum certificate. Its disk equals that of a replaced
host that was initialized again after its key had voted, so trusting it brings that fork back. A recovery resumes the chain.

**Test.** `LateValidatorTest.FirstStartRestoresTheQuorum` is expected to fail.
