# A `FileStore` that was copied under load paid final keys again

**Found by.** A model tester of the clients.

**Symptom.** A store was backed up with `tar` while its worker paid. After its restore, 4,630 of 6,000 final keys were paid again. One flipped bit did the same for one key.

**Cause.** LMDB reuses pages and has no checksums, so a torn copy can lack a key and still have the record that its nonce is imported.

**Fix.** Each commit updates a digest of all records. The constructor reads every record, by a scan and by its key, and throws `store_invalid` unless the count and the digest match.
A checksum for each record was rejected, since it does not show an absence. A store of an earlier version gets only the structural check until its first commit.

Of the tester's 100 copies under load, none now pays twice: 13 worked, 81 threw, and 6 aborted the process in an assertion of LMDB.

**Test.** `file-store.test.ts`: "with a flipped bit" and "has lost a record".

**Cost.** Opening a store took 7 s of CPU time for a million records, in one run on a busy machine. Damage after the opening is found only by the next process.
The format is now 2, which versions 0.1.0 and 0.2.0 refuse, because their commits would not update the digest.
