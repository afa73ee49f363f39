# A start truncates `handovers` at a corrupt record

**Found by** a model, as a lead, and reproduced on real processes. In a stopped cluster of epoch 3, one bit of a validator's first
hand-over was flipped. Started alone, it cut the file from 12,288 to 4,096 bytes, reported epoch 0 and logged nothing about it. Once its
peers ran, it was ready in epoch 3. A producer with the same fault regained epoch 3 alone.

**Cause.** `HandoverStore::load_records()` drops the first damaged record and all later ones, because peers have them. That deletes intact
records, which matters if no other copy is left.

**Open.** No fix was attempted. It would keep the later records, and write the fetched one in place.

**Test.** `HandoverStoreTest.IntactRecordsSurviveACorruptPredecessor` is expected to fail.
