# One wallet with scattered nonces broke snapshot sync

**Found by.** A model tester of the storage, on version 0.2.0.

**Symptom.** Every download from an honest holder ended with `message_too_large`. With one lost block, an erased holder never
recovered.

**Cause.** A chunk holds whole accounts, which reach 5.6 MB, but the receiver's limit of 2 MiB was chosen separately.

**Fix.** `snapshot_limits.hpp` and `message_limits.hpp` derive the limits of an account, a record, a chunk and a message from the
largest nonce tree and registry, and assert those of the log and the transport against them. The chunk timeout had the same mistake: it
now covers the largest chunk at the minimum rate.

**Test.** `LargestAccountIsWithinItsLimitAndReadsBack`, and `test_snapshot_with_a_full_nonce_tree_is_downloaded` with real processes.
The tester's script passes, also with a lost block.

**Cost.** A holder accepts recovery messages of 7 MB instead of 2 MiB. No message changed.
