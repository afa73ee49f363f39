# A quiet wallet's webhook could not restart

- **Found by:** a model tester of the clients.
- **How it showed:** The start failed with `pruned` or `before_checkpoint`, although the cursor was current.
- **Cause:** It always verified the block of the last event, which the file `sent` names.
- **Fix:** It verifies `sent` only if that is ahead of the cursor. Otherwise the cursor's block descends from it.
- **Test:** `test_restart_needs_no_block_below_its_cursor`. `test_webhook_restore.py` still covers a `sent` that is ahead.
- **Cost:** None.
