# A genesis from a fast clock redated blocks

**Found.** A model tester of incidents wrote the genesis on a machine 2 minutes fast. A later outage of 65 s moved a payment out
of a closed period.

**Cause.** An outage of about the error counted as confirmation of the genesis, which then outweighed checked timestamps.

**Fix.** If the holders checked the first run, the genesis counts as no later than its first timestamp.

**Test.** `LedgerTimesTest.OutageMovesNoCheckedBlockAfterAGenesisFromAFastClock`.

**Cost.** None. Chains that were redated get their first dates back.
