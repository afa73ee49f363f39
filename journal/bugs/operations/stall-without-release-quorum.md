# A ledger without receipts was not reported as stalled

**Found.** A model tester of the operator's tools stopped 3 of 8 holders. No client got a receipt, but `diagnose` and the alerts
saw recent finality.

**Cause.** The age restarted with each certificate, while the height waited for the release.

**Fix.** The age restarts when the producer finalizes a block. The finding `holder_quorum_short` and the alerts
`HolderQuorumShort` and `NoHolderServing` name the cause.

**Test.** `StallReportingTest.FinalityAgeGrowsWithoutAReleaseQuorum`, `test_too_few_holders_for_receipts_is_a_stall` and
`monitoring/alerts_test.yml`.

**Cost.** None.
