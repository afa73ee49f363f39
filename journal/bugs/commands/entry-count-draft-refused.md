# A wallet with several signers could not enable its entry count

**Found by** a model tester who reviewed a draft of each command.

**How it showed.** `wallet enable-entry-count --draft` wrote a file that every `transaction` command refused with "no command drafts the kind", also in 0.3.0. The operation needs the full threshold, so a draft is the only way.

**Cause.** The list of the kinds that a draft may have lacked it.

**Fix.** It is accepted with `--kind enable_entry_count`, like any draft that is no payment.

**Test.** `test_signers_enable_the_entry_count_with_a_draft` in `test_controls.py`.
