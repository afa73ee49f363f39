# A backup that spanned a hand-over hid its final blocks from a recovery

Found by a model tester of the operator's tools, in 0.2.0.

**Symptom.** After a whole-cluster restore, the recovery locked height 4 although one holder's backup had over 800 final blocks.

**Cause.** `backup` copied `handovers` before the headers. The restored holder could not verify its newest certificate, and reported the base
of the earlier epoch instead. A corrupt or lost `handovers` file has the same effect.

**Fix.** `backup` copies the headers, then the hand-overs, then the blocks. Each report states the node's stored epoch and final height, and
no command accepts a recovery below either. A node that has lost the hand-over which admitted it sends no report, so it shows both
values in its status.

**Tests.** `RecoveryDraftTest.ReportedHeightAboveTheLockOrLaterEpochIsAnError` and `tests/cluster/test_restore_across_handover.py`. The tester's
script paused the backup between the hand-overs and the headers, which is now impossible. One copy of it paused before the headers, and
another put the earlier `handovers` file into the restored directory. Both recoveries locked epoch 2, and the second payment was a conflict.

**Cost.** Reports change, and the recovery file has version 2. A file of version 1 names processes that the upgrade ends. The two values
cannot be verified, so a lying node blocks drafts until it is excluded or stopped; the error names it.

**Rerun.** Paused within the headers, the backup has the later epoch and the recovery keeps every block. Paused after the hand-overs, it
reports the earlier `final_height`, and a recovery with `--accept witnesses_missing` locks that height. Blocks that became final during the
pause are then replaced, even if their data was still copied, because the backup has [no certificate](../storage/uncertified-blocks-replaced.md) for them.
