# A start truncates `handovers` at a corrupt record

**Found by** a model, as a lead, and reproduced on real processes. In a stopped cluster of epoch 3, one bit of a validator's first
hand-over was flipped. Started alone, it cut the file from 12,288 to 4,096 bytes, reported epoch 0 and logged nothing about it. Once its
peers ran, it was ready in epoch 3. A producer with the same fault regained epoch 3 alone.

**Cause.** `HandoverStore::load_records()` drops the first damaged record and all later ones, because peers have them. That deletes intact
records, which matters if no other copy is left.

**Fix.** A start truncates only after the last intact record, and logs the gap. Once the corrupt hand-over is fetched, the retained ones are
verified against it and appended again, so nothing is overwritten and the file has the chain as a subsequence.

**Tests.** `IntactRecordsSurviveACorruptPredecessor`, `RetainedRecordsDoNotFollowAnotherPredecessor`, and on real processes
`test_nodes_combine_the_intact_records_of_their_damaged_files`.
