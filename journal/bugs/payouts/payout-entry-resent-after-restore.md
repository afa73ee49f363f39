# A payout sent its entry and rows to a chain that had lost the preceding entry

**Found by.** The model that fixed the [double payments after a restore](payout-lost-batch-without-payment.md), by reading the code.

**Symptom.** A restore lost a payout while the next one's entry was in flight. That entry and its 1,500 rows then executed above a gap in the log, where a repetition does not read it.

**Cause.** The client resends every transaction on any new connection, whatever chain that leads to. Two earlier fixes checked the chain only after the rows were sent.

**Fix.** One invariant, in `ChainMonitor`. A restore closes every connection, so a run submits on a connection only after a verification that started once the connection existed has
found all the run's receipts on the chain. That covers rows, entries and cancellations. The receipts of one connection are on one chain, so only the highest block of each is
verified. The same check precedes each report and each write of the cache, unless no connection is new.

Rejected: a verification through the new connection itself, because a producer that has pruned the block would never get a row; and one highest block for all connections, because a
late receipt of the lost chain can lie below one of the restored chain.

**Test.** `test_entry_is_not_sent_to_a_chain_that_has_lost_its_predecessor` fails without the fix. `test_run_continues_after_a_restore_that_loses_nothing`, `ConnectionLimit` and
`AnchorTracker` cover the rest. The tests that need a row without an entry now submit it themselves.

**Cost.** A restarted producer gets rows only after an account proof and a few look-ups. A run that has reconnected and gets no proof reports every row as `unknown`.
A run of version 0.2.0 must still be stopped before a restore.
