# A dry run ignored approvals, and an expired approval left a pending report

**Found by** a model tester of payout files.

**How it showed.** `--dry-run` passed with the approval of another file, or with a wrong key. With an expired approval, a run sent nothing and wrote `PDNG`.

**Cause.** The dry run returned from its own branch before the approvals were read. Expiry was checked only at signing, after the first write.

**Fix.** Both kinds of run share one path up to the first write, and loading an approval checks its expiry and generation. A dry run checks a key that an option
names; without one, it counts one more signer. `wallet open-file --dry-run` had ignored its key and `--results` too.

**Test.** `test_two_signers_approve_a_payout_file` in `test_controls.py`.

**Cost.** None.
