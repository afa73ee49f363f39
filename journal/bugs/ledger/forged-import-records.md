# A stolen hot key forged the records of an import

Found by a model tester of the ledger, in 0.3.0.

**Symptom.** A hot key cancelled the 65,537 ids under which an import records unmatched payments. From then on every unused key of the wallet read `ambiguous`, and none could be cancelled or aborted.

**Cause.** Any transaction could use those ids, and clients take any used one for a record.

**Fix.** Admission refuses, with `invalid_fields`, a transaction whose sender or cosigner uses an id with the number 2^32 - 1. No key has such an id. Only the list of an `import_ids` can still set them.

Checking each record's receipt in the three readers was rejected: the receipt may be pruned.

**Test.** `AdmissionTest.OnlyAnImportWritesTheRecordsOfUnmatchedPayments`, which admitted all three transactions without the fix. The tester's script passes.

**Cost.** None.

**Second fix.** Execution still accepted such a transaction from a lying producer. Rules version 4 skips it as `invalid_fields`, which replaces the check in admission.
`SignerTest.ExecutionSkipsAHotKeysUseOfAnImportRecordsId` was an expected failure until then, and shows that version 3 replays as before.
