# A batch within the documented limits got 413

**Found by** a model tester of the client interfaces, in 0.2.0. 3,200 atomic transfers of 16 legs, 3.5 MiB, were refused as `batch_too_large`.

**Cause.** The guard on the size of the JSON tree allowed 16 values for each of 15,000 rows, which fits only plain transfers.

**Fix.** It also allows one value for each 10 bytes, the density of the shortest leg. The tester's script passes.

**Test.** `test_batch_of_atomic_transfers_within_the_limits_is_accepted`, with 15,000 rows of the shortest legs and no white space.

**Cost.** A body of 16 MiB can have 1.7 million values instead of 240,000. At most four are parsed at a time.
