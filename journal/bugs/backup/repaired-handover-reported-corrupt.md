# A repaired hand-over made every later backup incomplete

**Found by** a model tester of the storage fixes. A producer started with a corrupt hand-over, and fetched it again.
All its backups then listed `data/handovers` in `corrupt_files`, as did those of holders restored from them.

**Cause.** A regression of [keeping the later hand-overs](../storage/start-truncates-handovers.md): the corrupt record now stays in the file.

**Fix.** Corruption does not count if the chain of hand-overs reaches the last intact record, and no corruption follows that record.

**Elsewhere.** The same tester suspected that retained hand-overs of an abandoned history log "is corrupt" at every start, and a unit test confirmed
the condition. The warning now needs a retained record after the end of the chain.

**Tests.** `test_backup_reports_a_corrupt_record_only_until_its_repair` and `RetainedRecordsDoNotFollowAnotherPredecessor`.
