# `audit --follow` audited nothing once the holders of the genesis were replaced

- **Found by:** a model tester of upgrades and membership.
- **How it showed:** It repeated `cluster_unreachable` on a healthy chain, and SIGTERM gave the result of an old height.
- **Cause:** Each round creates its clients from the genesis, and so knew only those addresses.
- **Fix:** One client lives as long as the command and follows the hand-overs. Each round gets its holders as bootstrap addresses. The replayed membership would not do, because it can lag by hours in the first round.
- **Test:** `test_following_audit_outlasts_all_holders_of_the_genesis` in `test_resumed_audit.py`.
- **Cost:** One more connection to each holder.
